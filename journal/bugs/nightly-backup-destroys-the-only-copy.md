# The backup after a loss overwrote the only good copy

**Showed.** After a recovery that lost all history, the routine backup wrote a nearly empty file over the good one, and exited with 0.

**Found by** the separate reviews of 0.2.0.

**Cause.** The writer never looked at the file that it replaced.

**Fix.** A file is replaced only if the new backup holds every stretch of it, and of the backups that go on from it, on the same branch of the same pod. Any other is renamed to `NAME.kept-CHECKSUM`, where its chain finds it. Refusing instead would have left a recovered pod without routine backups. A backup that lacks history, or whose map may be old, exits with 1.

**Test.** `test_a_backup_replaces_only_what_it_holds_itself`, `test_no_backup_goes_on_from_history_that_a_recovery_took_back`, `test_a_backup_whose_map_may_be_old_is_not_whole`.

**Cost.** The old file is read once before it is replaced. A pod that has lost history for good needs `--accept-lost`.
