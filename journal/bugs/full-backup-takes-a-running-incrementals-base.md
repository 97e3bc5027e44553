# A full backup took the base of a running incremental one

**Showed.** `backup hourly --since nightly` exited with 0 and could never be restored, since `backup nightly` had ended meanwhile. Also, the first backup after `tenure upgrade` replaced the last that 0.2.0 could restore.

**Found by** a separate review of the operator's tools.

**Cause.** A file is kept for the finished backups that go on from it, and an incremental one checked its chain only at its start. A backup's format was not counted as something that it holds.

**Fix.** It checks the chain again at its end, under the folder's lock, and fails if that has changed. A backup replaces only one of its own format.

**Test.** `Files.AnIncrementalOneFailsIfItsBaseIsReplacedMeanwhile`, `Files.TheLastBeforeAnUpgradeIsKept`.

**Cost.** An incremental backup reads its chain twice.
