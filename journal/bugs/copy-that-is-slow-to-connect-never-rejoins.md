# A copy that is slow to connect never rejoins

**Showed.** `outside-volumes` timed out under load, with no wrong data. Three runs beside 50 busy loops on two cores all did: each volume stayed on one copy for a minute, and one had no primary that served.

**Cause.** The block device's patience with a slow copy grew, but only for requests. A fence always got `copy_timeout_ms`, though it needs a connection, a handshake and a request.
If those took longer, the copy never rejoined, and a takeover that needed it never ended.

**Wrong guess.** That the growing patience for requests had mended it already. With 16 busy loops three runs of three passed.

**Fix.** Both waits for a fence double up to two seconds. A takeover's grows only when it gives up for want of a copy, so that a failover never waits longer for a dead one.
**Cost.** While one home is silent, another that returns may wait up to four seconds to be refilled.

**Test.** `test_copies_that_are_slow_to_connect_rejoin_in_the_end`. Both of its cases failed before.
