# A dead server of a dark cell kept its shards

**Showed.** No live process had its own cell's memories. A process died, and stayed a primary in the groups that a rescuer led.

**Found by** the separate reviews of 0.2.0.

**Cause.** With no fit cell, each cell that answered was its own successor, and was blind. The rescuer could have judged, but never looked.

**Fix.** [The patrol](dead-cell-waits-for-a-rescuer-that-cannot-reach-it.md) looks at any server that is not heard of, whoever was meant to. And a process that reaches a board promptly may judge a dark cell, even if one of its groups cannot commit.

**Test.** `Patrol.ADeadServerOfADarkCellIsFoundWhenNoCellIsFit`, `Patrol.ASurvivorThatCannotCommitInOneGroupFindsTheDeadOfDarkCells`.
