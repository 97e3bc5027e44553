# Two scenarios assumed a quick machine

**Showed.** On two starved cores `in-sync` failed 6 runs of 10, with no violation: "the primaries could not change their candidates". `memories` failed once, with a group that had rightly stopped.

**Found by** the separate reviews of 0.2.0.

**Cause.** The bench made one primary's call after another, each of up to a second. And `memories` took a third memory's data on time, though the first was not yet refilled.

**Fix.** The primaries call side by side. A fault with `after_repairs` is put off until every memory is whole, and the run fails if it never strikes. No limit was changed.

**Test.** `test_a_fault_that_waits_for_repairs_takes_no_second_copy`. `in-sync` on two cores beside twelve busy loops failed 1 run of 4 before, and none of 4 after.

**Later.** `memories` failed once more, at 170 ms for a memory operation: a repair had not ended 10 s after the last epoch, when the bench gives up. A refill then copied a log's tail one entry at a time, which has been mended since.
But that is not all. With four such pods and 16 busy loops on two busy cores, 2 runs of 10 failed before that mend and 2 of 10 after it, all at one time, when the slowest operations took over 8 s. So the test still needs a machine that is not starved so badly. Its limit is unchanged.
