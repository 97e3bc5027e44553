# `tenure down` hid a stop that was not clean

**Showed.** It said "Stopped", though a reboot would have cost a memory its vote.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The hosts are not its children, so it never saw their exit codes.

**Fix.** It reads the end of each host's log, and fails with that host's own advice.

**Test.** `test_down_tells_of_a_stop_that_was_not_clean`.
