# A host whose disk hung did not end on SIGTERM

**Showed.** It had stopped serving, and kept its locks and ports until it was killed.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A stop waited without limit for the last sync.

**Fix.** After 25 s the host logs that the stop was not clean, and exits. That is no worse than a crash. If the kernel lets nothing end the wait, it keeps its lock until the disk answers, as it must while a write may land.

**Test.** `test_a_host_whose_disk_hangs_ends_when_told_to_and_loses_nothing`.

**Cost.** A disk that needs longer for its last syncs gets no clean stop.
