# A shard went to a server that a decided list had dropped

**Found** by a model's test of failover at 4e677a79.

**Problem.** A value was decided at once for a later epoch, and a list then dropped its server, which gained the shard 49 epochs later.

**Cause.** Only the judgement of a set looked at the values ahead.

**Fix.** A group refuses such a list until that epoch has settled. The change is then `UNAVAILABLE`, says why, and succeeds when it is repeated.

**Test.** `RulingsTest.ARemovalAndAListWaitForAValueThatNamesTheirServer`.

**Cost.** Such a list must wait for up to 64 epochs.
