# The C++ table had an owner for shards that do not exist

**Showed.** A deleted shard and every skipped number had the primary -1, where `owner` promises NOT_FOUND. `for_each_in` visited 21 shards in a pod of 3.

**Found by** a model's test of the clients at 4e677a79.

**Cause.** `FoldedTable` took every row for a shard.

**Fix.** It asks `Table::has_shard`. In a table of all shards `on_tenure` still tells of a deletion by a primary of -1, since such programs have never had to expect an empty owner.

**Test.** `FoldedTable.TellsOfBirthsAndDeaths`, which had asserted the wrong answer.

**Cost.** None.
