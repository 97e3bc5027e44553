# An undecided record hides the last decided one on full disks

**Showed.** Four of five disks filled, and the fifth an epoch later. After the processes had restarted, `tenure backup` said that it might lack the last record of each group, though every memory answered. No answer was wrong.

**Found by** `test_full_disks_are_read_backed_up_and_replaced_in_turn`, on a crowded machine. With the fifth disk held back on purpose, it failed in 3 runs of 10 before pulses, and 2 of 10 with them.

**Cause.** The fifth memory alone took one more record. A takeover that did not wait for that memory ended in doubt about the record before it. `Leader::rest_shown_by` then gave up whenever it saw anything newer.

**Fix.** If a majority never acknowledged the newer record, the log ends with the one before it, which the newer one shows to be decided. To ignore the fifth memory would not do, since it may be part of that record's majority.

**Test.** `LastRecordOnFullDisks.IsReadThoughALateMemoryShowsANewerOneThatLost`.
