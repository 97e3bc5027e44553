# A judge that kept being cut off was never believed

**Showed.** Only in a test of the membership view. A process that had a later last sign of the victim than the judge kept the victim alive for as long as the judge flapped.

**Found by** a model's reading of the fix for healed cuts.

**Cause.** `Membership::was_cut_off` voided its findings against later signs, however old those were.

**Fix.** They count once that sign is older than any row can be.

**Test.** `MembershipTest.AJudgeThatKeepsBeingCutOffIsBelievedOnceEveryOtherSignIsOld`.

**Cost.** None.
