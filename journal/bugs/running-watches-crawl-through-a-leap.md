# Running watches crawled through a leap

**Showed.** After the clocks were 30 days ahead for a moment, a running table named a dead primary for minutes.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each of the 13 million epochs between was sent as a message of its own, and later news waited behind them.

**Fix.** A leader says how far nothing changes, and a watch with `skip_unchanged` is sent that run as one message. A watch that is far behind a log that is ahead of time asks the leaders, and no fan-out cache.

**Test.** `Leap.CostsAWatchThatSkipsAFewMessages`, `test_a_running_table_hears_of_a_failover_after_a_leap_of_the_clocks`.

**Cost.** Two new fields. A watch that does not ask still gets every epoch, as it was promised.
