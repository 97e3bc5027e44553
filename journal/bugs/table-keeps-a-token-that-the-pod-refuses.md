# A table kept a token that the pod refused

**Showed.** A process restarted, and a failover gave its shard to the same server. The daemon's table was away for that epoch. It never heard of the new tenure, and `SetCandidates` was `DEPOSED` for good.

**Found by** the separate reviews of 0.2.0.

**Cause.** `Settled` listed only values that differ, and a `Failover` was sent only until its tick.

**Fix.** A table notes each tenure that begins with the same primary. `Settled` lists those shards, and marks them as `renewed`, also through fan-out caches. Both libraries begin a tenure there. An `early` watch is sent
a `Failover` of them too, so older clients need no change. A pod with `failover = "tick"` promises to send none, and does not.

**Test.** `tests/pod/scripts/runs.txt`, `Runs.AWatchThatWasAwayHearsOfTheTenuresThatANewRunBegan`, `OwnerTable.ARenewalBeginsOneTenureWhetherOrNotItsFailoverCame`, and their Python twins.

**Cost.** A field in the API. A watch that is on time hears of a renewal twice.
