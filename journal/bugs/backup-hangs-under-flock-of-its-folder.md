# A backup hung under a lock on its folder

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** `flock /backups tenure backup /backups/x` never ended. And a backup that was killed left its `.partial` file for good.

**Cause.** Backups took turns by a lock on the folder itself, with no limit. Nothing could tell a dead backup's draft from a live one's.

**Fix.** They lock a file of their own, for at most `--wait`. Each holds a lock on its draft too, and deletes the drafts in its folder that nobody holds.

**Test.** `test_a_backup_heeds_no_lock_on_its_folder_and_clears_up_after_killed_ones`.

**Cost.** Where machines share a folder but not their locks, a backup can fail because another has deleted its draft.
