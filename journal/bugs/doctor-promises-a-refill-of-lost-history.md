# Doctor promised a refill of history that was lost

**Found by** a model's test of the operator's tools at 6fba9d4d.

**Showed.** After a recovery past a hole, `tenure doctor` said that some history was lost, and advised waiting for the leaders to refill it.

**Cause.** It knew lost history only by members that are not whole. After a recovery they count as whole if they have all that was left.

**Fix.** It also goes by the group's own words, and then points to a backup. It costs nothing.

**Test.** `Diagnosis.PromisesNoRefillOfWhatARecoveryHasPassedOver`.
