# The map's log kept a dead memory while its reconcilers restarted

**Showed.** The first cell's leader was killed every 2 s, with a timeout of 0.9 s. The groups replaced a dead memory. The map's log kept it, and `status` said nothing of that log.

**Found by** a separate review of [the kept waits](waits-begin-again-when-every-process-restarts.md).

**Cause.** Only the reconciler looked, and no run of one lasted until its first look had ended.

**Fix.** Every process notes how long each reconciler lasts. While none does, the first 8 that live look and mend in its place, and send it their findings for `Status` (`StandIn`).
To have them always look would need no such rule, but they would duel for the log after every death.

**Cost.** A new kind of message. While reconcilers keep changing, up to 8 more processes read the map's buffers once a second.

**Test.** `RestartingReconcilers.*`.

**Left open, and [mended later](map-keeps-a-dead-memory-while-every-run-is-short.md).** Some process had to last. A look at a dead memory takes three timeouts, since its cell may have to be rescued first, and that cannot be handed from run to run.

**Tried.** Each run pauses for a second before its first look. With [a patch](../alternatives/no-pause-after-a-short-run.patch) on 2a923567, a run that leaves a look or a wait unfinished has the next one skip that pause.
In the simulator, runs of 700 ms then replaced the memory, and runs of 200 to 600 ms still did not, though the groups did. It also replaced the memory before `RestartingReconcilers` reads the report of it, so that test would have had to change.
It was dropped, since it only moves the limit.
