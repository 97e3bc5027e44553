# A stuck process gained shards

**Showed.** A process whose loop hung went from 24 shards to 26, in the second before it stopped pulsing.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Its signs said only that it was unfit, as those of one that is cut from the memories do, and the membership view ignored that.

**Fix.** They now say `Fitness::kStuck`, which makes it doubtful. Doubting all who are unfit would leave nobody to gain shards where every memory is late.

**Test.** `Judgements.GiveAStuckProcessNoShard`.

**Cost.** A new value in signs and rows, in wire version 7.

## As the last resort

A seal still gave a doubtful server the shards that had no better candidate. For gaining shards a stuck process now counts as dead, so such a shard has no primary until the loop steps again, and a proposal that names it loses.
The test is `StuckProcess.GainsNoShardAsItsLastCandidateUntilItStepsAgain`.
