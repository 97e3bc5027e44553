# The pod map waited again after a power cut

**Showed.** The simulator found it. `Simulation::expect_change` used to go on trying for a further `replace_after` after a blackout. With one try, 9 of the first 400 seeds of `--kind lasting` failed, such as 75, 97 and 114: "the pod can no longer be changed".

**Cause.** A group's heirs' wait is counted by every process that stands for it. The map's was counted only by a process that tried to lead its log, which was the reconciler, with pauses of up to 8 s.
One that was no longer the reconciler stopped trying, and its successor, or a process that was asked for a change, began at nought.

**Fix.** The pre-votes of `MapReplicaWatch` count the wait. A process whose own memory is an heir and a map replica holds them too, and whoever has seen the wait through has the log led.
To count from the heirs' own start would be simpler. But a process that had never seen the member absent would then do without it at once, and so trust the disks too soon.

**Cost.** Up to 8 more processes read the map's buffers once a second, from a power cut until no map replica is an heir or absent.

**Test.** `MapAfterBlackout.*`.
