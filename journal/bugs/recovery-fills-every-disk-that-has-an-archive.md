# A recovery filled every disk that had an archive

**Showed.** Seconds after `tenure recover`, most disks of the cell were full, and every group had stopped.

**Found by** the separate reviews of 0.2.0.

**Cause.** After a recovery each member has all history written again, which takes it out of the archive, and nothing held that back.

**Fix.** That copy is a fill, and [waits for room](refill-outruns-the-archive-and-fills-disks.md) like any other. It still writes everything: bytes that read as sound after a power cut or a failed sync are not known to be on the disk.

**Test.** `RoomTest.ARefillWaitsForRoomAndRecordsDoNot`, `SmallVolume.*`.

**Cost.** The members are whole only after their archives have taken all history again.
