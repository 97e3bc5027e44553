# A start under a fast clock doubled the failover

**Showed.** A process that had once started an hour ahead failed over a timeout late, for that hour. And its obituary could hide its next run.

**Found by** the separate reviews of 0.2.0.

**Cause.** Stamps never fall. A death put in doubt everyone with an earlier stamp than the victim's, which was everyone.

**Fix.** For a stamp from the future the doubt goes back only to the last beat. Whoever holds such an obituary, and hears of another run, tells that run at once.

**Test.** `FutureStamps.*`, `GossipTest.ARunIsToldAtOnceOfAnObituaryFromTheFutureThatHidesIt`.
