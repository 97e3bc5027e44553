# The pod map waits again after a power cut

**Showed.** `Simulation::expect_change` used to go on trying for a further `replace_after` after a blackout. With one try, 9 of the first 400 seeds of `--kind lasting` fail, such as 75, 97 and 114: "the pod can no longer be changed".

**Cause.** A group's heirs' wait is counted by every process that stands for it. The map's is counted only by a process that tries to lead its log, which is the reconciler, with pauses of up to 8 s.
One that is no longer the reconciler stops trying, and its successor, or a process that is asked for a change, begins at nought.

**Fix.** **Open.** No fix has been tried. Every process could note absences from `MapReplicaWatch`'s pre-votes, but then all would read the map's memories. Better, count from the heirs' own start, which their hosts can tell.

**Test.** `map-waits-again-after-a-power-cut`.
