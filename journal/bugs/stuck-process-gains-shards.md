# A stuck process gained shards

**Showed.** A process whose loop hung went from 24 shards to 26, in the second before it stopped pulsing.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Its signs said only that it was unfit, as those of one that is cut from the memories do, and the membership view ignored that.

**Fix.** They now say `Fitness::kStuck`, which makes it doubtful. Doubting all who are unfit would leave nobody to gain shards where every memory is late.

**Test.** `Judgements.GiveAStuckProcessNoShard`.

**Cost.** A new value in signs and rows, in wire version 7.
