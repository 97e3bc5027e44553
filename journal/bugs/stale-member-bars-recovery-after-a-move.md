# A survivor that had missed a move barred the recovery

**Showed.** Its record named members in the old cell, and the group neither resumed nor could be recovered.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nobody asked those memories, and they counted as silent ones that might yet vote.

**Fix.** Members outside the cell count as lost, now that a recovery makes sure of the map.

**Test.** `Fork.WaitsForNoMemberOfACellThatTheGroupHasLeft`.
