# A backup turned an unconfirmed drain into a confirmed one

**Found by** a model's reading of the fixes of 0.5.0. It was not staged on a real pod.

**Showed.** A map that had been through a backup lacked its `new_drains`. So a repeat of such a drain in the restored pod would have been told that it holds, though no group had confirmed it.

**Cause.** The field was left out as concerning only the original's programs, but its absence means "confirmed".

**Fix.** A backup keeps it.

**Test.** `Files.KeepTheChangesThatAreUnderWay`.

**Cost.** One more field at the end of a backup. Older files are still read.
