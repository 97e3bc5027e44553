# The log did not say that a copy had turned up

**Showed.** Two members were blank, and the log advised a reset that begins the shard empty. One disk was then mounted, and no new line came.

**Found by** a new step in `ReplicaTrouble.BlankMembersWaitForTheirDisks`, which holds it.

**Cause.** A primary logs a notice only if its digest has changed. A server counted the same in that digest as a blank one and as the one with the newest copy.

**Fix.** Each part of a notice has a range of numbers of its own.
