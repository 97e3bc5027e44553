# A proposal that had lost was read as decided, beyond a hole

**Showed.** Two clients proposed at once for one instance, and both were told that the first had won. Its entry was damaged on the last disk, and the group was recovered. A read then gave the second value as `DECIDED`.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A record of early values holds proposals, of which the first in the log wins. A recovery [kept those beyond a hole](recovery-stops-at-a-hole-in-the-last-segment.md) as if they had won. No release had this bug.

**Fix.** Beyond a hole only seals and failovers give values, since they name what was decided whatever came before. That holds for reads, and for the table from which the new branch starts.

**Test.** `Loss.AProposalThatLostToOneInAHoleDoesNotWinInItsPlace`.

**Cost.** A value that did win at once beyond a hole is `UNAVAILABLE`, until a copy of the lost entry comes back.
