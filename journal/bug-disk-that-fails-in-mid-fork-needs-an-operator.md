# A disk that fails in the middle of a fork needs an operator

**Showed.** A spare's disk hung just after its grant, and the recovery did not end by itself.

**Cause.** A fork needs every memory that has given its grant and still answers.

**Fix.** **Open.** Status and the preview [name the memory and a step that works](bug-hung-disk-stalls-a-recovery-in-silence.md). To go on without it unasked has not been tried: the operator confirmed a fork that included it.

**Test.** `DISABLED_BadSpareInMidFork.*`. `BadSpareInRecovery.*` follow that step.
