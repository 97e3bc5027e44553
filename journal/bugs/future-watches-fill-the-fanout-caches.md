# Idle watches filled the fan-out caches

**Showed.** 1,500 filtered watches of far epochs at one server left every server's own watch without epochs for many seconds.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each took one of a cache's 512 queues for good, and a full cache dropped every newcomer.

**Fix.** A far epoch is asked of nobody. A cache that is full gives up the queue that is furthest from the present.

**Test.** `WatchesOfFarEpochsLeaveRoomForRunningOnes`, in `tests/sim/fanout_cache_test.cc`.
