# Late leaders duelled unless most disks were slow

**Showed.** With five slow disks of eight and leaders that stalled twice a second, no takeover finished, and a group settled nothing.

**Found by** the separate reviews of 0.2.0.

**Cause.** A leader's grace went by the cell's third fastest disk, though a group's majority may be its three slowest.

**Fix.** It goes by the third slowest. Where fewer slow disks hold a group up, needless takeovers [back off](overload-feeds-itself.md).

**Test.** `Duels.NeverBeginAmongLateLeadersOnAFewSlowDisks`.

**Cost.** With three slow disks in a cell, a dead leader is replaced up to one sync later in all of its groups, and at most four timeouts.
