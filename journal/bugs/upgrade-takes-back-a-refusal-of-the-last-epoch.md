# The upgrade took back a refusal of the last epoch, for one epoch

**Showed.** 0.4.0 refused a proposal in the last epoch that it settled. After the upgrade, repeats heard `REFUSED`, then `DECIDED` until the next seal, and then `REFUSED` again.

**Found by** a model's test of [the fix for such refusals](refusal-of-the-last-release-is-taken-back.md), before any release had it.

**Cause.** The newest settled epoch is answered from the present table. After the checkpoint that ends the old segment, that table no longer goes by the old rule.

**Fix.** In a pod that an earlier release began, a proposal is always answered from the segment that settled its epoch.

**Test.** `HistoryReaderTest.KeepsAnOldReleasesRefusalInTheLastEpochBeforeACheckpoint`.

**Cost.** If such a pod's group is taken over just after a checkpoint, a late proposal for its last epoch waits for a read of history.
