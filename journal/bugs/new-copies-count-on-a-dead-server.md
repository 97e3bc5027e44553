# A list counted on a dead server

**Found** by a model's attempt to break the fixes at 5f94e853.

**Problem.** A list of a drained server and a dead one was taken, and the shard lost its primary.

**Cause.** The check of new copies knew only how servers stand.

**Fix.** A list is checked without its dead servers too. A creation is not: it takes no primary away, and a new shard waits for a live candidate in any case.

**Test.** `LastCopies.NoListHasOnlyDrainedAndDeadServers`.

**Cost.** None.
