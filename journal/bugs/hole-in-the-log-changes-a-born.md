# A hole in the log changed a shard's `born`

**Found by** a model's test of recoveries at 9247dd15, in 3 of 14 pods whose logs had rotted.

**Showed.** A created shard came back from a recovery with a `born` that was lower by one. Stores name their data by it, so they took the shard's copies for those of a deleted one.

**Cause.** A birth's record did not give its epoch. Every reader worked that out from the seals and failovers before it, which the hole had taken.

**Fix.** The record gives the `born`, from format 6 on. An earlier record decides what it did, so a hole just before one can still do this, until the group has written a checkpoint.

**Tests.** `Turnovers.KeepAShardsBornBeyondAHoleInTheLog`. The simulator took any `born` from a recovery, and now fails one that the shard never had.

**Cost.** Up to 6 bytes for each birth.

**Met beside it.** Seed 770001167 of `shards` had a recovery resume a shard "with an empty set at a version that it never had". There the hole had taken the birth itself, and a later change of the set had raised the version of the vacant row.
That is a lost creation as the manual describes it: the number has no candidates and no primary, and only a creation with `lost_through` takes it. The simulator's check had not allowed for the higher version.
`Turnovers.LeaveANumberFreeForTheShardWhoseBirthAHoleHasTaken` stages it.
