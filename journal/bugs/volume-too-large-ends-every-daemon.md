# One volume that is too large for the file system ends the daemons of all its homes

**Found by** a model's test of the block device at 9247dd15.

**Showed.** A volume of 20 TiB was added on ext4. Each home's daemon exited with "File too large" at every start, and so stopped its other volumes.

**Cause.** Only `ENOSPC` counted as a lack of room. Every other error counted as a failed disk.

**Fix.** `EFBIG` and `EDQUOT` count as a lack of room too, and the daemon ignores the signal that a limit on the size of files sends.

**Test.** `test_a_volume_that_is_too_large_for_a_file_stops_no_other` in `tests/block/test_limits.py`.
