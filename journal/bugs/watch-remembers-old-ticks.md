# A watch remembered when epochs used to tick

**Showed.** Found by reading. After a log had been ahead of time, a C++ watch took timely epochs for overdue, and kept opening a second stream.

**Cause.** It reckoned the ticks from the promptest arrival ever, which faded by 0.1%. Half pace had moved them for good.

**Fix.** Each epoch that comes late moves the reckoning by a 64th of its lateness.

**Test.** `Progress.ForgetsWhenEpochsTickedBeforeTheyWentAtHalfPace`.
