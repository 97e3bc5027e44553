# A woken cell told the blank daemon of a tenure

[The fix for a cell that was cut off](cut-cell-names-a-blank-machine.md) did not cover it.

**Found by** a model's test of the operator's tools at 6fba9d4d, and again at 468b167d: in 1 run of 12, and in 4 of 8 during an announced restart.

**Showed.** A primary died and was replaced by force while its group's cell was frozen. When the cell woke, the blank machine's daemon heard `GAINED` with a fresh token. The other copy took over an epoch later. No lost write was shown.

**Cause.** The first seal keeps a primary that is only doubtful, and renewed its tenures for a waiting watch, which did not say from which machine it came.

**Fix.** The watch that begins a run names its machine. If that is not one of the pod's first machines, the run waits in each group until two things hold. The leader has the machine's map, and so has written its evictions.
And no value that is in force or decided ahead names the server for a shard of which it is no candidate.

**Not chosen.** To wait only for the map. An eviction moves no shard, so the server may still be the primary when its run begins. It also leaves [values that were decided at once](value-decided-at-once-names-a-blank-machine.md).

**Test.** `WaitingBlankRun.HearsOfNoTenureOfTheOldMachine`, and the same scene with the planted `kBlankRunBeginsAtOnce`. Eight seeds of a plain freeze did not show the bug, so the scene also loses the messages that carry the new map.
The script that showed it on real processes passed 10 tries of 10 in an announced restart.
