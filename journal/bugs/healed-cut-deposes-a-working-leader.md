# A healed cut deposed a working leader

**Showed.** Two followers were cut off from the pod. When the cut healed, one of them took every group of the cell from a leader that had been well all along. The simulator found it.

**Cause.** A process that cannot read the board sees no leader, and campaigns. It went on doing so while it warmed up, so a pre-vote could succeed before the leader's beat had been read.
And if the two memories that carry the beats came back last, it took the empty boards of the others for silence.

**Fix.** A process campaigns only while it can tell who is absent. A member that has been away, and has no place on those two memories, waits for two rounds of visits, as an outsider does.

**Test.** `HealedCut.*`, in `tests/sim/patrol_test.cc`.

**Cost.** While the first two memories of a cell are down, a process that has just started or come back judges nobody and takes no group for 32 beats.
