# One hung disk stalled a recovery, and nothing said so

**Showed.** A spare's disk hung in its syncs, before or after its grant. The recovery never ended, and status said that the group had a leader and needed none.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A fork needs every memory that answers, and this one answered reads.

**Fix.** Status and the preview name the memory, and say to stop its host and recover again. So they do for a disk that fills after its grant.
One that hangs before its grant is [read, and left out of the fork](hung-hosts-pile-up-unnoticed.md), as a full one is.

**Test.** `BadSpareInRecovery.*`.
