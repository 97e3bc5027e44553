# A recovery took a member that hung for a spare

**Showed.** A spare took a member's place. The other members' disks were lost, the former member returned, and the new one hung. The recovery went on without the only disk that had the newest history.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A host that hung was passed over if the newest record in reach did not name it, and that record was from before it joined.

**Fix.** The host's own buffers decide. Only the groups' connection is stuck behind a grant, so they are read over that of the heartbeats. If they show a record as new as any other's,
or its log is longer than what is kept, or they cannot be read, the recovery waits for it or for `--without-unreadable`.

**Test.** `HungMember.*`, `WithSpare.OneThatHangsAndShowsNothingMayHoldAnything`.
