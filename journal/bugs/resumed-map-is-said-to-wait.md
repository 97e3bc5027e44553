# A pod map that had resumed was said to wait for a vouch

**Problem.** After a power cut one disk hangs. The reconciler's ballot on the map's log is held up by it, and notes who could be vouched for. A vouch goes to one process, and if that is another, it admits the heirs.
The reconciler went on reporting its old note for as long as any heir was left, and the hung memory stayed one. So `tenure vouch` failed, `doctor` asked for it again, and the pod took changes all the while.
The default `rollbacks` makes this the usual way out of such a power cut.

**Fix.** The note counts only for memories that the newest pre-vote still finds to be heirs. Sending the vouch to the reconciler too would have left the same stale note after a change of reconciler.

**Test.** `test_so_does_one_bad_disk_and_doctor_gives_the_command[hung]`, which failed three times in three before.
