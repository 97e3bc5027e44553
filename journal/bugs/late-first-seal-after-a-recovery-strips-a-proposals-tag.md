# A late first seal after a recovery took a proposal's tag

**Showed.** Storage proposed (3, tag 42) for the first epoch after a recovery, and won. The first seal was an epoch late, and made it (3, 0). Failback then moved the shard.

**Found by** a model's record of a pod at d9f2a862.

**Cause.** That seal takes the tags of servers that restarted during the loss, and did not ask when a value was decided.

**Fix.** `Draft::renew_restarted` leaves values from after the loss alone. Seals name their changes, so stored ones decide what they did.

**Test.** `SealTest.ButAValueFromAfterTheLossKeepsItsTagThoughTheFirstSealIsLate`.

**Cost.** None.
