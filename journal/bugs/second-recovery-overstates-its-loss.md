# A second recovery overstated its loss

**Showed.** A group lost its majority again before its history had been copied. `tenure recover` showed the middle of a long history as lost, though the survivor had all of it.

**Found by** a review.

**Cause.** After a fork every memory is filled from the start, and its records said that it lacked all that was still to be copied. The preview [goes by those records](recovery-calls-epochs-known-that-no-disk-has.md).

**Fix.** Its records go on claiming what they claimed before the two branches part, until the copy finds that it is missing.

**Cost.** If the leader changes during that copy, the next leaves that part of a survivor to the scrub, as with any member.

**Test.** `LostHistory.IsNoneThatTheSurvivorOfAnEarlierRecoveryStillHas`, and the two after it.
