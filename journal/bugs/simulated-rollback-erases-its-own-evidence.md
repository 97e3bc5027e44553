# A simulated rollback erases its own evidence

**Mended.** It was in the simulator's fault only.

**Showed.** `--kind rollbacks`, seed 941142699 at 4e677a79: "group 65536 decided a record at 17 when its log ended at 549". That is the pod map's log.

**Cause.** A drain was decided 38 ms before every memory went back to an old copy. With heartbeats of 50 ms only three processes had heard of it, and all three were restarted. They keep no map on disk in this kind of run, though real ones do.
Nothing was left to show the drain, so the old copies resumed. That is the limit that [has no fix](../../docs/known-issues.md#limits-that-have-no-fix), and this kind of run is meant to stay clear of it.

**Fix.** The last process that has the newest map runs on. If a map is decided and no process knows so yet, the fault waits until one does. No check has changed, and every other seed runs as before.

**Test.** `RollbackAsAMapIsDecided.LeavesAProcessThatKnowsOfIt`. It also shows that one such process is enough to stop the old copies.
