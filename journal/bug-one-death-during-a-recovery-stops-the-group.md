# One death during a recovery stopped the group

**Showed.** A memory died while the fork was written. The group neither resumed nor accepted another recovery.

**Cause.** A fork needs all its memories, and the silent one might yet have voted.

**Fix.** Another fork may replace one that is unfinished, on the conditions of the first.

**Test.** `Fork.ThatADeathLeftUnfinishedIsReplacedByAnother`.
