# A later restore numbered its epochs a year behind an earlier one

**Showed.** One restore was refused and the next succeeded. A restore of a copy of the backup, at another site, then had lower tokens.

**Cause.** The refused one was counted. More generally, a copy knows nothing of the count beside the original, which a drill raises too.

**Fix.** A restore is counted just before it can be started. `tenure backup` makes the count's file, which names its own inode and time of birth. Where that file is absent or a copy, a restore asks for `--after-epoch`. Backups that were saved straight to two folders still have two counts, and [the page](../docs/backup.md#what-it-takes-on-trust) says so.

**Test.** `test_a_restore_that_fails_is_not_counted`, `test_a_copy_of_a_backup_is_not_restored_behind_those_that_it_missed`.

**Cost.** A flag, for a backup that has been copied. Restores from one folder take turns.
