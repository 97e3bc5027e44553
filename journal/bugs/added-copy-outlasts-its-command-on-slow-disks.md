# On slow disks, an added copy outlasts its command

**Found by** a model's test of additions, with syncs of half a second.

**Shows.** The shard was unserved for a long time after its release, and the command failed at its timeout though the copy was added.

**Cause.** Where a record takes longer than an epoch, a seal is always due, and only each fourth record went to anything else. An addition needs three such turns. A list also takes two maps, each with a takeover of the map's log.

**Mended in part.** While an operator's change waits, each second record is its turn. On a real pod of five, with one run each, the shard was then unserved for 4.1 s in place of 6.2 s. The command took 19.9 s, where it had failed.

**Mended.** An operator now [changes the homes](../homes.md), so no shard is released or unserved. That alone left both maps, which took most of the time. The second is now written only if the change adds shards.
It had shown the caller that a group had sealed since its homes were decided. The leader now shows that itself: until that seal, it reports a map below the change's ticket.
With syncs of 0.7 s the command succeeded in one run on a real pod of five, and took 17 s with its wait for the seal.

**Test.** `HomesOnSlowDisks.TakeOneMapAndCountAsInForceOnlyAfterTheNextSeal`.

**Cost.** On such disks, a group seals a third less often while an operator's change waits.
