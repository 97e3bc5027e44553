# One death during a recovery stopped the group

**Showed.** A memory died while the fork was written. The group neither resumed nor accepted another recovery.

**Found by** the separate reviews of 0.2.0.

**Cause.** A fork needs all its memories, and the silent one might yet have voted.

**Fix.** Another fork may replace one that is unfinished, on the conditions of the first.

**Test.** `Fork.ThatADeathLeftUnfinishedIsReplacedByAnother`.

The simulator's oracle then called such a second fork needless where the missing memory was paused or hung, and not dead (`--kind forks`, seeds 64 and 900624).
No process can tell those apart, so it now allows that, and only while the newest record is a fork, to a process that could reach most members when it began.
The memory may also be cut off just after it came back, before the process has heard from it (seed 900096).
