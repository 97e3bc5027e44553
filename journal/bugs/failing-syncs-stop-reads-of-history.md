# Failing syncs stopped reads of history

**Showed.** On disks that report being full only at the sync, most reads of history failed, and backups with them.

**Found by** the separate reviews of 0.2.0.

**Cause.** After a failed sync the host failed every read of every log, however long synced the bytes were.

**Fix.** It [keeps the unsynced writes in RAM](failed-sync-forgets-an-unreadable-journal.md), and lays them over what the files give.

**Test.** `Syncs.ReadsGoOnWhileTheyFail`.
