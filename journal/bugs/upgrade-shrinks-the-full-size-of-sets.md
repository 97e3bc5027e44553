# The upgrade from format 2 shrank the full size of sets

**Found by** a model's test of the core at 54c72496.

**Showed.** A shard that had one copy of three at the upgrade counted as whole.

**Cause.** A checkpoint of format 2 has no full sizes, and each set's size at that moment was taken for one.

**Fix.** Such a set is as long as its draw, or as its list in the old map, which the leader now copies into the log for it too.

**Test.** `MapRecords.ASetOfFormat2MissesTheServersThatItHasDroppedFromItsList`.

**Cost.** A set whose list was shorter than the draw counts as short. A pod that 0.4.0 has already upgraded has lost those lists, and its full sizes rise when the copies rejoin.
