# A file whose extents could not be read counted as readable

**Showed.** By reading the code. A disk that also failed `lseek` passed for one on which only sectors fail, so what it could not read would have become zeros.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** `is_mostly_readable` took every error for the end of the file.

**Fix.** Only `ENXIO` is.

**Test.** `Reads.AFileWhoseExtentsCannotBeReadIsNotReadable`.
