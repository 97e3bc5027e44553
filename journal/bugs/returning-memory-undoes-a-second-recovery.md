# A memory that returned undid a second recovery

**Showed.** A group was recovered while the clocks were ahead, and again after they were set right. A memory of the first branch returned, and the group refused.

**Found by** the separate reviews of 0.2.0.

**Cause.** The higher ballot won between branches, and both ballots came from the clock.

**Fix.** A fork's ballot is the time of the newest epoch known, and a map's is above its version. Besides, a branch that has lost most of its members gives way to an unrelated one that has not.

**Test.** `Fork.OutlastsTheReturnOfABranchWithAHigherBallot`.
