# A late leader passed over all but a million proposals

**Showed.** A leader held 1.1 million proposals for 56 epochs, and stood still through them. The last four epochs were sealed as unchanged.

**Found by** the review of [the limits](../limits.md), as L20.

**Cause.** The record that decides them ahead of the seal holds at most a million, and the seal then went on to the present.

**Fix.** That seal goes only as far as the first epoch that did not fit.

**Test.** `LateSeal.GivesAMillionProposalsTheirTurn`.

**Cost.** Two more records for each million.
