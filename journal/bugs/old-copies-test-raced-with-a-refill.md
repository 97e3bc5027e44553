# A test of old copies raced with the leader's refill

**Problem.** On a busy machine, two tests in `tests/promises/test_old_copies.py` waited in vain for a refusal. The logs showed that the leader lost its majority, took
every group over again, and went on.

**Cause.** The test paused the leader, swapped the disks and woke it, too soon for it to miss its memories. If one copy answers while most are still unheard, the leader gives that one what it lacks, from its own log.
The next takeover then finds every decision, and nothing lies below the watermark. Pausing four hosts stages that order: the logs are the same, every value reads back, and the programs from before the redesign of leading do likewise.
Unstaged, it happened in 1 of 156 runs on a busy machine, and that pod read back too.
The two pods that first failed were not read back. But the process that went on had itself decided the later epochs, and both `judge` and `Leader::advance` hold it to those.

**Choice.** The tests that demand a refusal first wait until no process leads. The old order has a test of its own, in which each group must refuse or give back all that it has reported.
Two tests of `OldCopies` pin the two orders in the simulator. A leader could refrain from the refill until a majority has answered, but that would turn a pod that loses nothing into one that needs a recovery.

**Wrong guess.** An earlier fix woke the leader only when every witness existed. A host makes its witness before it serves, and the leader's links come back one by one.
