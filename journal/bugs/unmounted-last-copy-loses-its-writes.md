# A last copy whose disk was not mounted yet lost its writes

**Showed.** The volume went on from a dropped copy. Once the disk was back, its acknowledged writes were refilled away.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A blank member passed for one that lacked only the write in flight, if the dropped copies had had at most one.

**Fix.** A member has a version if any copy has. Otherwise the volume waits for the disk, or for an operator.

**Test.** `test_a_last_copy_whose_disk_is_not_mounted_yet_keeps_what_it_alone_had`.
