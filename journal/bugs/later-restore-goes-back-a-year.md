# A later restore numbered its epochs a year behind an earlier one

**Showed.** One restore was refused and the next succeeded. A restore of a copy of the backup, at another site, then had lower tokens.

**Found by** the separate reviews of 0.2.0.

**Cause.** The refused one was counted. More generally, a copy knows nothing of the count beside the original, which a drill raises too.

**Fix.** A restore is counted just before it can be started. `tenure backup` makes the count's file, which names its own inode and time of birth. Where that file is absent or a copy, a restore asks for `--after-epoch`. Backups that were saved straight to two folders have two counts, so the user's home has one too, also where `HOME` is not set. Sites that share nothing are [still open](sites-that-share-nothing-restore-out-of-order.md).

**Test.** `test_a_restore_that_fails_is_not_counted`, `test_a_copy_of_a_backup_is_not_restored_behind_those_that_it_missed`, `test_backups_that_were_saved_to_two_folders_are_restored_in_order`, `test_a_restore_with_no_home_in_its_environment_is_counted_for_its_user`.

**Cost.** A flag, for a backup that has been copied. Restores from one folder, or by one user, take turns.
