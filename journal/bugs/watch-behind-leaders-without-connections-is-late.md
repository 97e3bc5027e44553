# A watch behind a leader without connections is late

**Open.**

**Found by** staging what [an earlier fix](watch-behind-cut-leaders-is-late.md) had left, in `DISABLED_WatchBehindLeadersWithoutConnections`.

**Showed.** Leaders lose their connections just as servers die, and still answer datagrams. The shards move on time, and a watch hears of it after 290 ms, where 106 are promised.

**Cause.** A death has the watch's leader probed, but only by datagram (`CutChecks`). Its connection is checked once the next tick is overdue, and fails after three checks that are a timeout apart.

**No fix was built.** Only the leader's main loop answers on a connection, and in a mass fault it is busy for longer than the 50 ms that are left.
A check that is quick enough would send every watch of a busy leader by mail too. To tell the two apart, the leader would have to say by datagram what it has sent, which takes a new message.
