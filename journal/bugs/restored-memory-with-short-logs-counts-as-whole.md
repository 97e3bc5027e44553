# A restored memory whose logs were cut short counted as whole

**Showed.** After a copy that broke off on four machines, `tenure doctor` said that all was well.

**Found by** the separate reviews of 0.2.0.

**Cause.** The journal was written before the logs, and named none.

**Fix.** The logs are written first, and the journal is made with their sizes and stamps.

**Test.** `test_logs_that_are_cut_short_after_a_restore_are_noticed`.
