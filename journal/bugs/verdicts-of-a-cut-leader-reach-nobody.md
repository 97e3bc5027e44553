# The verdicts of a cut leader reached nobody

**Showed.** A leader's messages were cut, and the cell before it died. The dead stayed primaries in the groups of all other cells.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only that leader judged the dead cell, and verdicts travel only by message.

**Fix.** [The patrol](dead-cell-waits-for-a-rescuer-that-cannot-reach-it.md) sends any leader that has long heard nothing of a server to judge it itself.

**Test.** `Patrol.TheDeadAreFoundThoughTheirJudgeIsNotHeard`.
