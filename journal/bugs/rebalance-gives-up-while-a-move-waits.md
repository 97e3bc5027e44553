# `tenure rebalance` gave up while a move waited for its release

**Found** by `clients-serve`, while every program of the test was stopped at random for two fifths of the time, as a host that withholds CPU does. Twelve busy loops on its four cores did not show it.

**Problem.** The command exited with 0, and said that it had moved no shard because clients' moves keep one out of place. No client had moved any.

**Cause.** The command guessed that clients undo its work if nothing was gained for the wait of one release and 16 epochs. A slow machine used up those epochs. So does a new leader, which begins the wait anew.

**Fix.** Each leader counts the planned moves that it has made. The command's count of epochs begins only once that number has risen without a gain.

**Test.** `test_a_rebalance_waits_for_a_daemon_that_is_slow_to_release`, in the case in which the leader dies.

The same run failed `test_a_drop_that_the_pod_refuses_is_reported`, and there the test was wrong. It took one shard over, and wanted no other to be skipped. That holds only if the pod knows the run for its server's first, and a slow start
can leave that unknown. The test now takes every shard over, and still wants exactly one `SKIPPED`.
