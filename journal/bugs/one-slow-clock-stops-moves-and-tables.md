# One slow clock stopped moves and tables

**Showed.** With two of five memories down and one clock an hour behind, groups went at half pace and fell behind without limit.

**Found by** the separate reviews of 0.2.0.

**Cause.** A tick needs three clocks, and the third was the wrong one. Nothing allowed for a log that is behind.

**Fix.** A time that has been reached stays reached. The leader carries it forward by its monotonic clock, never beyond the pod's time, and only while that differs from the majority's by over an epoch, so that drift does not add up.
What passes between two leaders cannot be made up, since one clock behind looks like two ahead. That lag is reported as `behind_ms`. Proposals wait for it, and `coming_epoch()`, tables and `doctor` allow for it.
One case [stays open](slow-clock-keeps-a-group-behind-after-an-outage.md).

**Test.** `BareMajority.*`, `test_moves_and_tables_go_by_the_time_of_groups_that_a_slow_clock_holds_back`.

**Cost.** New fields in `Status` and `Ping`. While the pod's time is ahead by two wrong clocks of three, a leader whose monotonic clock leapt by over an epoch would seal early by that much.
