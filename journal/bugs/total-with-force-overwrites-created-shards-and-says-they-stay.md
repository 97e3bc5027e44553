# `shards --total --force` overwrote a created shard, and said that it had not

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** A list for a range of new numbers was refused, with advice to force it. That replaced the set of a shard which had been created among them, and the command said that such shards stay as they were.

**Cause.** Neither message knew that the list covered a created shard.

**Fix.** The refusal names the shard, and says to leave it out. With `--force` the command says whose set it has replaced.

**Tried.** To pass over such a shard. But then [a forced list that names it succeeds and does nothing](shards-total-reports-candidates-that-it-did-not-set.md).

**Test.** `test_added_shards_say_that_they_replace_a_created_ones_set`.

**Cost.** None.
