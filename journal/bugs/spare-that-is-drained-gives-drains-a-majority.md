# A drained spare gave the drained servers a majority

**Showed.** A member and the only spare had confirmed drains. The spare took the place of another member, which was away for a while. When the two were stopped, the group stopped, though all others were well.

**Found by** a model's test of the operator's tools at d9f2a862.

**Cause.** A drain was only a drawback in the choice of a spare.

**Fix.** No change of members takes a server with a checked drain if the others would then be no majority. That holds for a move that turns back too, which had no check of its own.

**Rejected.** To take the spare and move back later. The drained servers may be stopped in between, and the group would then stay down after the absent member had returned.

**Test.** `DrainedSpare.TakesNoPlaceThatWouldGiveTheDrainedAMajority`.

**Cost.** Such a repair or move waits until a server is undrained.
