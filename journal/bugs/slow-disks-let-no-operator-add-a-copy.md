# Slow disks let no operator add a copy

**Found by** a model's attempt to break [the fix for added copies](forced-set-passes-a-primary-whose-process-has-just-hung.md).

**Showed.** With syncs of 300 ms, every try failed, though the daemon released the shard at once.

**Cause.** A release was kept for a fixed time, which ended before the change's next turn between the seals.

**Fix.** That time grows with how long the group takes to settle.

**Test.** `AddedCopyOnSlowDisks.IsWrittenAtItsNextTurn`.

**Cost.** On such disks the shard is not served for several records.
