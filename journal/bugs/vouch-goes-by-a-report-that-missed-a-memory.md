# A vouch went by a report that had missed a memory

**Showed.** `tenure vouch` said "Nothing has resumed" and exited with 0, while the pod map's log still waited.

**Found by** a test that failed once on a busy machine.

**Cause.** A report for which one memory was late has no quorum, and asks for no vouch. The command took that for the last word.

**Fix.** It waits for a report that has a quorum or asks for a vouch, for up to five seconds.

**Test.** `test_the_pod_map_takes_a_vouch_though_a_memory_was_late_for_its_last_report`.

**Cost.** A vouch begins five seconds later if the map's log is lost beyond what a vouch can mend.
