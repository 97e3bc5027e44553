# Disks replaced one at a time lost the map's log

**Showed.** A script emptied each disk only once `doctor` was content. After the third, the map's log had no quorum.

**Found by** the separate reviews of 0.2.0.

**Cause.** The log is looked at once a second, and the status passed the last look on, or none.

**Fix.** The look notes each voter's incarnation, and a status counts no vote for a memory that has another by now. `doctor` does not call a pod well until somebody has looked.

**Test.** `LastCopies.AnEmptiedMemoryOfTheMapsLogShowsNoVoteUntilItHasOne`.

**Cost.** `doctor` warns for a second or two after such a memory restarts, and waits as long for a new reconciler.
