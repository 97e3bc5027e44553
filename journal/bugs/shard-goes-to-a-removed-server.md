# A shard went to a removed server

**Found** by a model's test of failover at 4e677a79.

**Problem.** A value was decided at once, 60 epochs ahead. Its server was removed, and then became the primary.

**Cause.** A drain and a replacement waited for such values, and a removal did not.

**Fix.** `find_last_copies` reports them, and no group retires a server that one names. No new one can name a server that is leaving, so the wait ends.

**Test.** `RulingsTest.ARemovalAndAListWaitForAValueThatNamesTheirServer`. A test of the simulator had demanded that the removal end before that epoch, and now demands the opposite: `LastCopies.AnOperatorEndsARemovalOnceADistantValueThatNamesTheServerHasPassed`.
So did the random runs, as seed 2264 with `--changes` showed. They now give such a removal its usual time once that epoch has passed, and hold all else to the same limits as before.

**Cost.** A removal may wait for up to 64 epochs.
