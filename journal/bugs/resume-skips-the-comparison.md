# After `tenure resume --force`, the replica library served a dropped copy

**Showed.** A recovery brought back a set with a member that had been dropped since. An operator ended the doubt, and that member's old data was served, and copied over the others.

**Found by** reading the limits of 9247dd15, which left this to the operator.

**Cause.** The library compared all copies only while the pod said that the set was in doubt.

**Fix.** It also does so while no member has been stamped since the loss. The stamps show that, so no command has to be refused. Only a reset chooses a copy without the comparison.

**Test.** `ASetThatAnOperatorHasConfirmedIsComparedAllTheSame`, with the planted bug `ResumeSkipsComparing`.
