# Overlapping backups in containers destroyed the backup

**Showed.** A job stalled until its next run began. One run exited with 0, and replaced the last good backup with a damaged file.

**Found by** a model's test of the operator's tools at 54c72496.

**Cause.** The draft was named by the process id, which is the same in any two containers. Both runs wrote one file.

**Fix.** The draft has a random name, and must not exist yet.

**Test.** `Files.TwoWritersWithOneProcessIdShareNoFile`.

**Cost.** A run that is killed outright leaves its draft, and no later run writes over that.
