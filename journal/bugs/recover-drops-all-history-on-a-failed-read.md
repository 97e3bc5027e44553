# A recovery dropped all history when a read failed

**Showed.** The only surviving disk gave EIO for two seconds while the operator confirmed. The recovery had shown "known through 22", kept nothing,
and wrote over the only copy.

**Found by** the separate reviews of 0.2.0.

**Cause.** The leader forked with whatever its fetch had brought, and took a read that failed for the end of the log.

**Fix.** `consensus/salvage.cc` notes each memory that failed a read beyond the end that it found, and no branch starts while there is one.
`--without-unreadable` is the way on from a disk that stays so, and gives up only the parts that fail.

**Test.** `Holes.ARecoveryWaitsForADiskThatCannotBeReadNow`, `Holes.AnOperatorMayGiveUpJustWhatStaysUnreadable`,
`Preview.NamesADiskThatCannotBeReadAndAWayOn`.

**Cost.** A recovery waits for such a disk, or for the operator's word. A restart of the pod map waits until the disk can be read or is replaced.
