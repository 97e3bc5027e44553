# `doctor` named no vouch between two tries

**Showed.** After a power cut with one full disk, a run of `tenure doctor` now and then left out the advice to vouch.

**Found by** `test_so_does_one_bad_disk_and_doctor_gives_the_command`, once in 84 runs.

**Cause.** Only a leader's try shows that a memory takes no write. A try ended twice a second, and for about 50 ms the group then named no need.

**Fix.** `doctor` looks again while a group that is not led names no need, though most of its memories answer.

**Test.** That test, which no longer tries again, and demands the advice for the groups in each of 40 runs. Its one run without the fix passed, so it does not hit the gap for sure.

**Cost.** If such a group never says why, `doctor` answers after 3 s or 15 timeouts, within its `--timeout`.
