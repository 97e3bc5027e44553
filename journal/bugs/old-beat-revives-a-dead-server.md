# An old beat revived a dead server

**Showed.** A server that was cut off, was found dead and then died was named primary again when the cut healed.

**Found by** the separate reviews of 0.2.0.

**Cause.** Its last beat was newer than the verdict, and nobody asked how old it was. A process that had been cut off with it passed its last sign on in the same way.

**Fix.** A beat that is older than the timeout undoes no verdict. Nor does such a sign from another process, until a newer one follows it.

**Test.** `StaleMeasures.AnOldBeatRevivesNobody`, `StaleMeasures.AnOldSignThatAnotherHasKeptRevivesNobody`, `MembershipTest.AnOldSignUndoesNoVerdictUnlessAnotherFollows`.

**Cost.** A far cell that has missed the news of a return may need one more round of gossip.
