# A test of equal copies overwrote the only good file

**Found by** a model's repeated runs of `tests/block/test_recovery.py` on a crowded machine.

**Problem.** `test_equal_copies_in_doubt_are_served_though_one_disk_is_slow` failed 2 of 12 runs. One read 1 where 3 had been acknowledged. The other's error was not kept.

**Cause.** The test freezes primary 1, writes twice, and later copies server 3's file over server 2's to make them equal. It took for granted that both were in sync.
But a tenure's first takeover waits for a copy only a tenth of `copy_timeout_ms`, here 30 ms, as in 0.4.0. With `least_copies = 1` it then drops that copy from the set, and goes on.
The log says "in sync on [2]", and the test killed the daemons before 3 had rejoined. So the test itself destroyed the only file that had the writes.
Delaying connections from 2 to 3 by 200 ms gave the same log, and wrong data, in both of two runs.

**Fix.** The test copies whichever file is newest, and passes with that delay. The test of copies that have one version and differ made the same assumption, and takes its version from that file too.
Their limits, timing and workload are unchanged. Their setup now also checks that each member of the set has the acknowledged write. The daemon is unchanged, so there is no cost.

**Tests.** The case `one left out` stages that takeover. `test_a_copy_that_a_takeover_left_out_is_not_believed_either` shows that it loses nothing if the files are left alone.
