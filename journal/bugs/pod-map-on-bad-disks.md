# The pod map on bad disks

**Showed.** It was [limit L29](../limits.md) of 0.2.0. The map took no change while its disks needed 2 s for a sync. And a member whose disk hung was not replaced, if no group wrote to that disk.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A change had a fixed four seconds. The look at the map's log only reads.

**Fix.** The waits of the map's leader grow with the sync time of the slowest disk that its majority needs. And the reconciler leads a log that nobody has led for `replace_after_ms`, which writes to every member.

**Cost.** One takeover of the map's log a minute. The log does not grow by it. On slow disks a change that fails says so later.

**Test.** `MapOnBadDisks.*`.
