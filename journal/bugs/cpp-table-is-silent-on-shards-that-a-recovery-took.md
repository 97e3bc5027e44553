# A C++ table was silent on shards that a recovery took

**Found by** a model's test of the clients at d9f2a862.

**Showed.** A recovery lost a created shard that had lengthened its group. The table dropped it, but the last word of `on_tenure` still named a primary.

**Cause.** `take_new_tenures` forgot what it had told of those rows before it compared.

**Fix.** It tells of them as of a deletion. `tenure watch SHARD --json` also hid a deletion, since it left `vacant` out.

**Test.** `FoldedTable.TellsOnceOfAShardThatNewRowsLack`, which had asked for that silence, and `test_a_command_that_watches_some_shards_shows_their_new_tenures`.

**Cost.** None.
