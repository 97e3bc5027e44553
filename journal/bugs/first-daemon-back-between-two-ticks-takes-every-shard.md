# The first daemon back between two ticks took every shard

**Showed.** All 48 daemons were down for two timeouts, and came back a millisecond apart. One got all 2,304 shards.

**Found by** the review of [the limits](../limits.md), as L26.

**Cause.** After an outage only shards with no primary waited for further daemons, and it takes a seal to leave a shard with none.

**Fix.** Shards whose primary is dead wait too.

**Test.** `Daemons.EvenIfNoTickFellInIt`.

**Cost.** After such an outage a failover waits for each further daemon as long as the outage lasted, which is under an epoch.
