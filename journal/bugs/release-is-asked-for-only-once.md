# A release was asked for only once

**Found by** a model's attempt to break [the fix for added copies](added-copy-passes-an-unread-release.md).

**Showed.** After a daemon had passed over one `RELEASE`, no repeat of the command could add a copy in that tenure. `tenure shards --force` also failed under a daemon that was slow to release.

**Cause.** The process told each tenure once. The command gave up at the leader's `UNAVAILABLE`, and a later release only began a tenure that had to be released again.

**Fix.** While a change waits, the daemon is told again once its release is a second overdue. The command repeats for its `--timeout`, and a leader's wait bridges the gap between two tries.

A daemon that never answers still blocks the addition. Nothing that it sends shows which events it has read, so to go on without its word would bring back [a loss](added-copy-passes-an-unread-release.md).

**Test.** `AddedCopy.ThatIsRepeatedAsksAgainADaemonThatIgnoredTheFirstRequest` and `test_a_forced_set_waits_for_a_daemon_that_is_slow_to_release`.

**Cost.** A shard that is released just after the operator has given up is unserved for up to 250 ms. A forced set that cannot be made fails only after `--timeout`.
