# An announced restart undid a move that was decided at once

**Showed.** A shard was on server 3, and a move to 4 was decided at once. Both processes restarted in an announced restart, 3 first. One epoch after the move, the shard was back on 3 for good.

**Found by** a model's test of the operator's tools at d9f2a862.

**Cause.** The renewal of 3's tenure passed over the move, since 4 was not back yet. [The earlier fix](announced-restart-undoes-a-move-decided-at-once.md) had mended only the tag.

**Fix.** Function 4 of the views leaves such a shard alone. The move takes effect at its tick, and the shard then waits for 4. Stored views decide what they did. The simulator's plain copy of the rule has the same change.

**Test.** `AnnouncedRestart.UndoesNoMoveAndBringsNoTagBackAfterAnotherValue`, which also holds function 3 to its old result.

**Cost.** Server 3 does not serve the shard between its restart and that tick.
