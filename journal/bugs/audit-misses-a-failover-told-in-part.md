# The audit takes a failover that a recovery kept for a lost epoch

**Showed.** `outside-audit-disk` failed once, on a machine with a load of 150: 22 reads gave a value for an epoch that a recovery had given up.

**Cause.** The test's. Three servers stalled, and their groups decided failovers just as the memories were killed. Only filtered watchers heard of them. The recovery rightly kept that record, and the
audit knew a failover only if some watcher had been told of that very shard. Our first guess, that a caller had been told before the loss, was wrong: that call ended after the recovery.

**Fix.** A shard that moved counts as failed over if, before the recovery, a watcher was told of a failover in the same group and epoch from the same server. The failed record now passes, and three doctored ones
still fail.

If no watcher at all has heard, the audit now needs a verdict on the shard's primary, from between the last kept seal and the recovery. It asks every server for those. The shard must also have moved, with tag 0, within two hops of that seal.
That case was never seen on a real pod, so only doctored records test it.

**Test.** `test_a_recovery_keeps_a_failover_that_was_told_only_in_part`, and `test_a_recovery_keeps_a_failover_that_no_watcher_heard_of`, in which seven records must still fail.
