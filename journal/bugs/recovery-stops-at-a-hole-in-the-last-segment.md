# A recovery gave up all that followed a hole in the last segment

**Showed.** One entry since the last checkpoint was damaged on the disks that were left. The new branch began there, and was written over the sound entries after it.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** An entry says only what changed, so the state after a hole was taken to be unknown altogether.

**Fix.** The logs are searched for all that is sound beyond the hole (`consensus/holes.h`). That goes to every memory, and the branch starts after it, with the primaries, sets and refusals that it names.
A read of such an epoch gives each value that [a seal or a failover](loser-wins-beyond-a-hole.md) among them names. A shard that none names stays `UNAVAILABLE`, since the lost entry may have moved it, until a copy of that entry comes back.

**Test.** `HoleInLastSegment.*`, `Loss.SoDoesOneThatWasDecidedAfterAHole`. The simulator found that a primary could be kept without the set that had let it in, so the first seal after a loss checks every primary.

**Cost.** The hole stays in the log, so status says that history is lost from before the recovery, and a backup needs `--accept-lost`. A set's version does not count changes that lay in the hole, and the simulator allows for just those.
