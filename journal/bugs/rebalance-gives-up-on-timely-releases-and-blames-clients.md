# `rebalance` gave up on timely releases, and blamed clients

**Showed.** Daemons had 5 s to release a shard, and took 4. `tenure rebalance --confirm` moved nothing, said that clients' moves were the cause, and exited with 0.

**Found by** a model's test of the core at d9f2a862.

**Cause.** It gave up after 16 epochs without a gain.

**Fix.** It adds the time that daemons have for a release.

**Test.** `test_a_rebalance_waits_for_a_daemon_that_is_slow_to_release`.

**Cost.** Where clients do undo its moves, it ends a second later by default.
