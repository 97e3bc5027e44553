# A drain gave up the only disk with history

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** Just after a recovery, `replace` refused the survivor, but `drain --for 0` let its disk be swapped. Of 20 sampled decisions 6 were gone.

**Cause.** The check of a drain counted votes and no history.

**Fix.** A drain is held to [the one check](../one-check.md). With `--for 0` it gives a disk up, as a replacement does, even when it repeats an earlier drain.

**Test.** `ChangesTest.NoServerIsDrainedWhileOthersCopyHistoryFromIt`.

**Cost.** After a recovery, a group's members cannot be drained unforced until most are whole.
