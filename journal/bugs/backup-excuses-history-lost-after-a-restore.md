# A backup that lacked history exited with 0, if the pod had ever been restored or recovered

**Showed.** A restored pod lost some of its old epochs, and its backup was called whole.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Any gap before the last fork was taken for one that an operator had given up, whenever it came about.

**Fix.** Every gap counts, until `--accept-lost` covers it.

**Test.** `test_history_that_is_lost_after_a_restore_is_not_taken_for_given_up`.

**Cost.** That flag, after a recovery or a restore that left a gap.
