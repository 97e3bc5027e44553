# A large pod missed an epoch in small pages

**Found by** the scenario `dense` at d0daef9c, which has 5 million shards on 48 servers.

**Showed.** After a mass failover its epoch settled 25 to 50 ms later than at 4e677a79, and in one run of three after the next tick.

**Cause.** To spare a usual pod's last process the wait for fresh huge pages, they had been put off until the heap had 77 MiB, and not 11. A leader of a large pod then took its growth in small pages.
A build with a switch for each suspect showed that: see [the figures](../cost-of-0.5.0.md). Three runs each are evidence, and no proof. Four more put this cause at about 10 ms, and the checks for vacancies and orphans at about 8.

**Fix.** A process that starts in a pod of a million shards or more begins at 11 MiB again.

**Test.** `HeapDeathTest.GrowsByHugePagesEarlyOnlyInALargePod`, which looks at the mappings and times nothing.

**Cost.** Such a pod's processes may hold a few MiB more, as at 4e677a79.
