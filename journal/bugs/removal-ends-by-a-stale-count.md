# A removal ended by a count of copies that was seconds old

**Showed.** One group had finished its fills, and then lost two copies of a shard. When the last group finished, the removal ended and left that shard with one copy of three.

**Found by** a model's record of a pod under faults, at 9247dd15. Its reader also saw that dead members counted towards a full set, and that a live server passed for down if its cell gave no status.

**Cause.** The copy mover counted the unfilled shards, and stopped looking once it had found none. The group's last ruling asked for only one copy.

**Fix.** The mover no longer counts. Each group makes [the one check](../proof-of-copies.md) for every status, and again when it retires the servers. A leaver whose cell has not answered is down only if the failure detector says so.

**Tests.** `CopyMoverTest.TheRemovalWaitsForALoneMemberThoughTheLeaverIsNoLongerAHome`, `CopiesOfAShard.MustAllBeAliveBeforeARunningHomeIsRemoved`.
