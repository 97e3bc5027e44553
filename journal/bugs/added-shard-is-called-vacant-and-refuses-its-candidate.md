# A shard that had just been added was called vacant

**Showed.** Just after a higher total was `DECIDED`, `GetCandidates` said that no shard had a new number, and its candidate was `REFUSED`. It took a shard that had been created beyond the total.

**Found by** a model's record of a whole pod under stress at 4e677a79.

**Cause.** The rows stay vacant until the leader writes its Growth. Only requests about one shard waited for that.

**Fix.** `Splitter::ask` gives every request that can carry it the number of rows by its own map, and `awaits_growth` is the one test. Reads and changes of sets wait. A proposal keeps its turn, and is neither refused nor decided at once meanwhile.
The test is `test_a_shard_is_not_vacant_once_its_addition_is_decided`, which fails at 54c72496.

**Cost.** One number more in three messages, and a wait of one record.
