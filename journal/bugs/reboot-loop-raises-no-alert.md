# A machine that kept rebooting raised no alert

**Found** by a review of 0880c872.

**Problem.** A machine that rebooted every four minutes raised no alert. Nor did a memory host or a storage daemon that crashed as often.

**Cause.** The rule counted changes of `tenure_starts_total`, which is 1 after every boot, and only for the process. The alerts for a program that is down need five minutes without a break.

**Fix.** Both programs export their start times, and the rule counts the changes of those. `TenureDaemonKeepsFailing` counts the verdicts on a storage daemon.

**Test.** `test_what_restarts_every_four_minutes_raises_an_alert` and `test_a_storage_daemon_that_keeps_restarting_raises_an_alert`.
