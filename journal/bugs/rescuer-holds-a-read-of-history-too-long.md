# Two rescuers held one read until its caller gave up

**Showed.** `races` seeds 960158063 and 960163142 at 54c72496: a read of epoch 1 was `UNAVAILABLE` in a pod at rest.

**Found by** a sweep of the simulator.

**Cause.** A rescuer without slack holds a read of history for up to 0.6 of the caller's patience, and said nothing meanwhile. In both seeds the group changed hands during the read, and the new leader, a rescuer elsewhere, could hold it again.

**Fix.** A leader that has held a read for as long as it may says `Delayed`, which renews the patience.

**Test.** `BusyRescuer.AndItsSuccessorDoNotUseUpTheCallersPatienceBetweenThem`.

**Cost.** One small message for each such read. If the group has no majority, the read fails 300 ms later.
