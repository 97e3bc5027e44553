# The groups of a rescuer that was cut off never got a leader

**Showed.** Two processes were left, and the one that led everything lost its links to the memories. The other took its own cell's groups, and never the rescued ones.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** `Rescue::has_other_rescuer` kept the first rank away while the routes named an outsider that answered probes. That one had left the board without a last row, and the first rank has no timer.

**Fix.** Only progress keeps the first rank away: the cell's count must have risen within `Pace::hearsay`, as for every other rank. The other must also pass `Ring::may_lead`, the test that a cell's own processes get, so one that says it is unfit is not waited for.
The test is `FailingRescuer.LosesItsGroupsWhenCutFromTheMemories`, which failed at three of its nine moments.

**Tried.** A last row on leaving was not built. It may be lost, so the timer would be needed anyway.

**Cost.** If a working rescuer is unfit in its own cell, the first rank now reads the board beside it.
