# Two snapshots were served, and overwrote an unmounted disk

**Showed.** All daemons restarted, two from snapshots and one without its mount. The old data was served, and later replaced the only good copy. After a restore, copies that had been dropped did the same with no snapshot.

**Found by** a model's test of the key-value store at 9247dd15.

**Cause.** By default a takeover waited only if `min_copies` members were blank. The option that waited for one was off, and Python could not set it. Even with it, a blank home counted only beside a set of one member.

**Fix.** One blank member is enough, and so is a blank home if no member has the set's version. The option is gone, and `tenure server lost-disk` ends the wait for all shards of a disk ([the rule](../no-guesses.md)).

**Tests.** `ASnapshotBesideABlankMemberIsNotServed`, `SnapshotsBesideABlankHomeAreNotServed` and `test_snapshots_beside_an_unmounted_disk_wait_for_it`.
