# A leader that was cut from the only other cell condemned it

**Showed.** A leader lost contact with all processes and memories of another cell, and declared that healthy cell dead about 100 ms later. Its own followers could reach the cell.

In the simulator that happened in 26 of 32 runs of two cells, and in none of 190 with 3, 6 or 17 cells.

**Cause.** A judge that cannot read a board has its partners probe the suspects. Followers hear of a suspicion only after two timeouts, and the first verdict takes one. With no third cell, nobody was asked in time.

**Fix.** If no third cell lives, such a suspicion is news for the judge's followers at once (`LivenessVector::needs_followers`). To do that always would cost every mass fault a round and probes from every follower.

**Test.** `LeaderCutFromTheOnlyOtherCell.*`.

**What is left.** By reading, a leader that is cut from two or more living cells at once, and from all of its partners with them, still asks its followers too late.
