# The test of a cut-off daemon waited for a read that was held

**Showed.** `test_a_daemon_that_is_cut_off_gives_the_others_their_turn_each_time` hung once on a crowded machine. The cut-off daemon had logged that the volume takes no writes and no reads.

**Found by** a run of the block device's suites just before a5823199, beside other load.

**Cause.** On a crowded machine the other two daemons may miss their turn, and the cut-off one then drops them. That is the open bug `cut-off-daemon-outwaits-two-slow-ones`, and the test has always begun another round then.
It first reads the volume, with the cut still in place. A last copy used to answer that read, and now holds it unless it knows that the last write is on two disks. The cause is inferred from the log, and was not staged.

**Fix.** The test mends the cut as soon as the read is answered or the set has only that daemon, and still checks the read's answer. A round counts only if the others took the volume, as before.

**Test.** The same.
