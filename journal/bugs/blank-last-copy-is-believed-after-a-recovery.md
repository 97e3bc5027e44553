# After a recovery, a last copy that was not mounted yet lost its writes

**Showed.** A volume went on with one copy, and its group was then recovered. That daemon started before its disk was mounted. A dropped copy was served, and later written over the good one.

**Found by** a separate review of the clients.

**Cause.** A takeover in doubt took the newest version, whoever had it, and so skipped [the check of blank members](unmounted-last-copy-loses-its-writes.md).

**Fix.** It waits while any member is blank and some copy is not. The set may have gone back, so any member may have gone on alone.

**Test.** `test_copies_in_doubt_wait_for_members_whose_disks_are_not_mounted`.

**Cost.** A disk that is really blank after a loss needs `tenure shards --force`. So does the removal of a file that differs, whose test has gained that step.
