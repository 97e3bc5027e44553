# A watch behind a leader that is cut off hears of a failover late

**How it showed.** Several leaders lost their messages just as servers died. The shards moved on time, and a watch heard of it after 290 ms, where 106 are promised.

**Cause.** Between two ticks a watch's leader is rightly silent, so the router probed it only 50 ms after the next tick. A silent fan-out cache was left only after a second.
And a leader that was cut off noticed only a timeout later that a follower had missed the news of the death.

**Fix.** A death brings failovers, so whoever hears of one probes the leaders and caches of its watches (`CutChecks`). One that answers costs a probe for each burst of deaths.

- A watch whose leader ignores one probe goes by mail too. The first request stays at the leader, so a lost probe delays nothing.
- A cache is left after two, since to go round it makes more work.
- A leader probes the followers that it tells of a death, and mails the news to those that ignore it.

**Options.** In the test's fault, with 16 or 32 seeds and as many moments of the epoch:

| Rule | Failover, ms |
|---|---|
| Mail after two ignored probes | 64 to 124 |
| **Mail after one** | 64 to 100 |
| [Probe at every beat while there is a suspect](../alternatives/watch-probes-on-suspicion.patch), on 6c5ca629, at one moment | 77 |

The last mends no watch that goes through a cache, and costs 17 probes where this costs one.

**What is left.** A leader that answers datagrams and loses only its connections is still found by the checks that begin after the next tick.
Staged, its watch hears after 290 ms: `watch-behind-leaders-without-connections-is-late`. No fix was built. Only a leader's main loop can answer on a connection, and in a mass fault that is busy for longer than the 50 ms that are left.
So a check that is quick enough would send every watch of a busy leader by mail as well, at the worst moment.

**Tests.** `WatchBehindCutLeaders.HearsOfAFailoverInTime`, and `FanoutCaches.ThatLoseTheirMessagesAsAServerDiesDelayNoFailover`.
