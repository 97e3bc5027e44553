# A shard went home during an announced restart

**Showed.** A `RELEASE` went unanswered, a restart was announced, and the shard moved at its deadline while the daemons were being restarted.

**Found by** a separate review, with the promise check's seed 940002.

**Cause.** A restart only kept new moves home from beginning.

**Fix.** It also calls off those that wait for a release, including a rebalance's. The test is `HandOvers.AnAnnouncedRestartCallsOffAMoveHomeThatIsWaiting`.
