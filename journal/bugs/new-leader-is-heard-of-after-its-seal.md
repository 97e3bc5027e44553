# A new leader was heard of after its seal

**Showed.** After an outage of a cell's memories, a proposal that had waited through it lost its turn, with 14 seeds of 60.

**Found by** `LateProposer.HasItsTurnAfterAnOutage`, once [rounds](../rounds.md), [the seal's hold](../delivery.md) and leading by rank were together.

**Cause.** The memories answer everybody at once. In one step, a rescuer passed another judge's row on to its followers, and then claimed the group.
A round was hurried only if the routes had changed *later* than the last round left, and these two had one instant.
So the followers heard of the claim after 30 ms, and the seal was held for 17.

**Fix.** The liveness vector notes the edition in which a row's claims last changed. A link gets the quick pace until it has been sent that edition. No times are compared.

**Options.** To count a tie as later would have mended these seeds. But a process that reads a board does not take its routes from every row that it passes on, so its routes are the wrong sign.
A longer hold would delay every takeover.

**A wrong guess** was that the loser of the race for the group had overwritten the winner's row. It does, but that is undone within 2 ms.

**Test.** `LateProposerBySeed.*` runs the same outage with 19 more seeds.
