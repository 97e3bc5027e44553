# The first copy could overtake the archive's folder

**Showed.** `Archived.NothingLeavesTheDiskWhileCopiesFailOrReadBackWrong` failed on a busy machine: the archive was called unwritable, with "No such file or directory".

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** One thread makes the host's folder in a new archive, and another copies into it. The second could be first.

**Fix.** While nothing has been archived, the copy makes the folder too.

**Test.** `Archived.TheFirstCopyNeedsNoProbeToHaveMadeItsFolder`.
