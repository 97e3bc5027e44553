# `doctor` found nothing while a swap or a removal waited for ever

**Showed.** No set could gain a server whose blank machine had never been seen, or a removal waited for a last copy. `tenure doctor` said "All is well".

**Found by** a separate review of the operator's tools.

**Cause.** Only `tenure server list` looked at those two.

**Fix.** `doctor` warns of each, and says what to do.

**Test.** `Diagnosis.NamesAServerThatAwaitsItsSwap` and `Diagnosis.NamesTheLastCopyThatARemovalWaitsFor`.
