# Two runs of a server's storage acted as one primary

**Showed.** (a) After a restart of the process, a table with no `life` first gave the new run the old run's token. (b) A run that an exclusive table had replaced dropped the other copies with its old token, and was told `DECIDED`.

**Found by** the separate reviews of 0.2.0.

**Cause.** (a) A watch began at the newest settled epoch, though a renewal was decided or due. (b) A new life ended the old run's watches, and nothing in the log.

**Fix.** (a) A watch of a server's shards at its own process says so to the leaders, and begins after any tenure of that server which a restart or a failover has ended. (b) The leader holds a new run's
request until a seal that names the server, and begins its tenures anew. The run's first epoch is that seal's, so it has no token before the old one is dead. Raising the incarnation was rejected: it races with the
watch, does nothing with `failover = "tick"`, and resets clients' tags.

**Test.** `tests/pod/scripts/runs.txt` has both. The simulator checks (b) at each run's first epoch, and catches `OldRunKeepsTenure`.

**Cost.** Seals of format 2 have a further field, and (b) waits for `tenure upgrade`. A watch under (a) may wait for a tick or two. A new run asks every leader itself. In a pod with fan-out caches that would be too dear for every
watch. There, at a process that is younger than the pod, the first watch of its own shards begins with the first epoch that nobody has been told of, which the caches can ask for, and so always waits for a tick
(`Runs.AfterARestartAServersOwnWatchGetsNoOldTokenThoughItNamesNoLife`).
