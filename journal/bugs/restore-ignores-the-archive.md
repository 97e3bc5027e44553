# A restore ignored the archive

**Showed.** `tenure restore --out` wrote all history into each `memory/`, though the pod had kept most of it in archives, on disks that were sized for that.

**Found by** a review, and listed as a known issue.

**Cause.** A backup said nothing of archives, and a restore had nowhere else to write.

**Fix.** A backup notes whether any memory has archived history. If so, each server's folder gets an `archive/`, and every whole chunk but a log's last goes straight there (`LogLoader`). The memory's first journal says so.

**Test.** `test_a_restore_leaves_old_history_in_archives`, and `Archived.ALogIsLoadedStraightIntoItButForItsEndAndChunksWithGaps`.

**Cost.** A backup's closing may have one more byte, though never before `tenure upgrade`. Such a restore compresses, syncs and reads back each copy of each chunk, so it takes longer, and the operator has a second folder to move.
A restored memory starts with at most 4 MiB of each log on its disk, where a running one keeps `archive_keep_mib`.

**Left.** A backup from before `tenure upgrade` has no such note, and nor has one whose `Status` call failed. Those [restore as before](../../docs/recovery.md#restoring).
