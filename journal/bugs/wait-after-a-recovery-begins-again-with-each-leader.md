# The wait after a recovery of a log that was ahead began again with each leader

**Showed.** Such a group waits for as long as the epochs that were written off would take at half pace. If its leader changed more often than that, it settled nothing until the clocks had caught up.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The wait was counted from the start of the term.

**Fix.** It is counted from when the process first led the group with that epoch as its newest. That is never before the recovery.

**Test.** `Loss.TheWaitAfterThatOutlastsItsLeaders`, in `tests/sim/recovery_test.cc`.
