# A leader counted on a member that had come back blank

**Showed.** In a pileup, one member's disk was full, one was emptied, and the leader was cut from a third. It committed nothing, and did not give way to cell-mates that reached three sound members.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** `Campaign::is_cut_off` took the blank memory for a member that works again.

**Fix.** Only the member itself or its heir can.

**Test.** `Patrol.ALeaderDoesNotCountOnAMemberThatHasComeBackBlank`.
