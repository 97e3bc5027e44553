# A stuck rescuer kept its groups

**Showed.** A rescuer's main thread was stopped. Its own cell's groups answered again after 1.1 timeouts, and the rescued ones after 4.1.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Its pulse thread answered probes, and `Rescue::has_other_rescuer` did not look at the fitness in the answers.

**Fix.** That of [the groups of a cut rescuer](groups-of-a-cut-rescuer-never-get-a-leader.md). The test is `FailingRescuer.LosesItsGroupsWhenStuck`.
A stuck process can still gain shards until it stops pulsing. Its sign does not tell it from one that has only lost the board, which may serve.

**Cost.** Nothing more.
