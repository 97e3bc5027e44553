# A server in a small cell went by its own clock

**Showed.** The ninth server of nine had a clock that was 3 s behind. Every `tenure propose` through it chose an epoch that had settled. With a right clock, it missed a step of the pod's.

**Found by** a separate review of the core.

**Cause.** A process wants the median of as many hosts as make a group's majority, and read only its own cell's. With fewer it kept its own clock, or whatever a look at the map's log had once shown.

**Fix.** In a cell that is too small for a group, a process also reads the clocks of the map's memories, through leaders of their cells. It stops while it leads or rescues, so no seal comes sooner.

**Test.** `SmallCell.*`.

**Cost.** Such a process sends one relayed read to each of the map's memories in each timeout. Until the first answers it still goes by its own clock.
