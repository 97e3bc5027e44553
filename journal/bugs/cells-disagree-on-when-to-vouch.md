# Cells disagree on when to vouch

**Showed.** After a leader's death, 2% of its shards moved a whole timeout after the others.

**Found by** `ShippedPods.KeepTimeThroughTheirIncidents`, when other changes put its first seed's fault just after an exchange of rounds.

**Cause.** Each process dated the suspicion by its own last sign of the victim. Four cells had had a round from it 6 ms after its last pulse. Another cell vouched for its members as of the earlier time, and never again.
To those four, its servers stayed in doubt for a timeout, and shards with no other candidate waited.

**Fix.** A finding that comes in a row is dated by the judge's sign, which all cells get.

**Test.** `MembershipTest.OneWhoHeardTheVictimAfterItsJudgeDidWaitsForNoLaterVouch`.
