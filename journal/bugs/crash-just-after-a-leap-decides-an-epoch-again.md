# A crash just after a leap of the clocks had an epoch decided again

**Showed.** Most clocks leapt 25 s ahead, a client read the new epoch, and at once every process died and two disks were lost. The recovery asked for no word, and decided that epoch again.

**Found by** a model's attempt to break the recovery of 0.5.0.

**Cause.** A process's file of watermarks promises that it decided nothing over 5 s beyond them. After a leap the file was written only after the decision.

**Fix.** The write comes first. Before a leader decides beyond what its file covers, it takes that group out of the file, and waits for the disk. A crash then leaves it as one that has lost its file, so the recovery asks for `--after-epoch`.

**Rejected.** To trust no file after a crash. That is less code, but every recovery after a power cut would ask for the word.

**What is left.** The leader waits for at most a second, since promise 4 lets no decision depend on a `process_dir`. So the window stays open on a disk that hangs or fails just then.

**Test.** `test_a_crash_just_after_a_leap_hides_no_epoch` and `KeptWatermarks.*`.

**Cost.** A group's first seal after an outage of more than a second may wait for one sync of a small file.

**Since then.** A recovery [no longer believes that file](recovery-trusts-a-stale-process-dir.md), which has closed the window.
