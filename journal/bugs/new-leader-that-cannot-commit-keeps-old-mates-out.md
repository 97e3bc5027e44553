# A new leader that could not commit kept cell-mates of 0.2.0 out

**Showed.** In mid-upgrade, the one upgraded process led, and lost its links to two memories while a third's disk was full. No group settled until it was killed. A separate review of [an earlier fix](split-cell-with-full-disks-never-rests.md) found it.

**Cause.** It said that it was cut off only in a field of its beat that 0.2.0 passes over.

**Fix.** While a process of 0.2.0 is on the board, one that is cut off in any group says that it is unfit, which both releases heed.

**Test.** `CutBesideBadDisk.ALeaderGivesUpEveryGroupBesideACellMateOfTheLastRelease`.

**Cost.** Until all of a cell's processes are upgraded, the earlier fix is not in force there.
