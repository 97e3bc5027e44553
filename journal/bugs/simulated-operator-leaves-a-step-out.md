# The simulator's operator left a step out, twice

**Showed.** Two stalls at 0209283b. Seed 700065948: "group 0 asks for no recovery: it waits for absent memories". Seed 700080332 with `--changes`: "a change is not finished: 1 is leaving".

**Found by** a sweep of new seeds.

**Cause.** The pod kept its rules in both.

- A log was damaged on every memory, and its group waited for heirs. No process reads the log during that wait, so the pod offered a vouch. The operator vouched only where the oracle knew that the group
  would then resume, and wanted to be asked for a recovery instead.
- A leaving server had a shard's last copy, and a value decided at once named it for epoch 82. The operator asked for a set without it, which is [refused](../../docs/shards.md#candidates) until that epoch. The run ended in epoch 81.

**Fix.** The operator takes the vouch that is offered, after which the pod must ask for the recovery. And it keeps a promised server in the set, beside the new copy. Nothing is excused, and no deadline has moved.

**Test.** `Recovery.IsAskedForOnceAVouchHasEndedAWaitThatHidADamagedLog`, `LastCopies.AnOperatorEndsARemovalOnceADistantValueThatNamesTheServerHasPassed`, and both seeds.

**Cost.** None. The offer still says that a vouch resumes the group, which it cannot know of a log that it has not read.
