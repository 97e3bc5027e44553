# Full disks hid decided values

**Showed.** With all disks full, values that had been decided at once read as UNAVAILABLE. After a restart, so did the last epoch that had been reported.

**Found by** the separate reviews of 0.2.0.

**Cause.** A leader that could only read refused every epoch that had not settled, without a look at its table. And a new one left the newest record out, even where every memory held it.

**Fix.** It answers with whatever was decided ahead of the seal. A new one first asks the memories, as a backup does, whether majorities have acknowledged the newest record under one ballot, and if so serves that too. A host that restarts on a full disk now says which of its buffers are synced, where it used to say that it could not tell.

**Test.** The script `decided_on_full_disks`, and `Volume.WhenFullTellsAfterARestartWhichBuffersItHadNotSynced`.
