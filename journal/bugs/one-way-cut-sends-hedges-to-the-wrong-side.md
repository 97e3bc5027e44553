# Behind a one-way cut, hedged reads went to the wrong side

**Showed.** Three racks of eight could send nothing to the rest. Every group settled, and the client reached every server. Yet 10 of 32 reads in Python were `UNAVAILABLE`, and 14 of 96 in C++.

**Found by** a test of the clients.

**Cause.** A ping's `near_groups` had every group of the cell with a live leader. A server that is mute still hears the leaders that it cannot ask, so it drew the one hedged request.

**Fix.** A group is not near while its leader ignores this process's probes.

**Test.** `Patrol.AServerIsNotNearAGroupWhoseLeaderItHearsAndCannotAsk`.

**Cost.** None. No probe is added: a process probes a leader whose beat is overdue on the board, or whose answer is late.
