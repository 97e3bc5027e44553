# A restore erased a shard that had reused a number

**Found by** a model's test of disasters at 9247dd15.

**Showed.** A shard was deleted after the backup, and a new one got its number. After the restore the first shard answered with the second one's data. The manual's repair then erased all three copies, with no line in any log.

**Cause.** A stamp did not say which shard of a number it was of. The library knew an earlier shard's copy by its token, but took a later one's for its own, and stamped it with a token from after the loss.

**Fix.** A stamp marks its shard's birth. A copy of a shard whose creation may have been lost is not served, filled over or erased as left over, and the log names it. [The design](../identity.md) has the options.

**What is left.** A stamp of 0.6.0 has no mark until it is stored again. Two births get one mark once in 65,521 pairs, and never within that many epochs.

**Tests.** `ReplicaOrigin.AShardThatComesBackLeavesTheCopiesOfALaterOneAlone`, `ReplicaOrigin.ALostShardsCopiesAreNeitherFilledOverNorErasedAsLeftOver` and `test_a_restore_keeps_its_own_copies_and_those_of_a_lost_shard`.
