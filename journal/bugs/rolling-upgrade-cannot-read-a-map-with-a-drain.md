# A stored map with a checked drain could not be read

**Found** by a model's test of the operator's tools at 54c72496, and by a model that read that commit. No release had this bug.

**Problem.** When drains got owners, an optional name took the place of the flag `is_checked` in `PodMap::Drain`. A stored `true` then announced a name that did not follow.
So a pod that was upgraded during a checked drain, or after the removal of a drained server, could not have decoded its map.

**Fix.** The flag is back, and the owners are a new last field of the map. A drain of format 3 has no owner, and belongs to whoever first repeats it.

**Test.** `ChangesTest.ACheckedDrainOfFormat3IsRead`.

**Cost.** One more field in format 4.
