# A backup on full disks lacked the last epoch that was reported

**Showed.** It warned of that, and exited with 0.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A leader that only reads leaves out the newest record, which may not be decided.

**Fix.** At the end of such a log the exporter inspects the memories afresh. If majorities hold the record under one ballot, it is exported. If a majority never acknowledged it, the log is whole without it. Otherwise the command exits with 1. A record that can be read may still wait for its sync, so a host's info lists those buffers, and they do not count.

**Test.** `FullDisks.LetABackupHaveAllThatWasReportedAndNothingThatMayLose`, `test_full_disks_are_read_backed_up_and_replaced_in_turn`.

**Cost.** A field at the end of a host's info. Hosts of 0.2.0 lack it, so over them such a backup exits with 1.
