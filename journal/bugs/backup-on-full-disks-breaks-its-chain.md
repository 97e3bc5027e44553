# A backup on full disks held a checkpoint that then lost

**Showed.** The next incremental backup began in the middle of an entry, skipped settled epochs, and blamed the pod.

**Found by** the separate reviews of 0.2.0.

**Cause.** A leader that only reads keeps the newest checkpoint in its tail whether it wins or not, and exported it. `--since` compared only forks.

**Fix.** The export ends at `Leader::decided_end`. And an incremental backup reads the last entry of each run of its base from the pod again, so a base that 0.2.0 took in that state is refused.

**Test.** `FullDisks.LetABackupHaveAllThatWasReportedAndNothingThatMayLose`.
