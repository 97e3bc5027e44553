# Python said "any server" for a deleted shard

**Showed.** `Client.candidates` gave an empty list, which means any server, for a number that no shard has.

**Found by** a model's test of the clients at 4e677a79.

**Cause.** The library dropped the answer's `vacant`.

**Fix.** `candidates` and `candidate_sets` give `None` for such a number. An exception would have let one deleted shard fail its whole batch.

**Test.** `test_a_number_that_no_shard_has_has_no_candidates`.

**Cost.** A program that asks about deleted shards must expect `None`.
