# A disk that failed in the middle of a fork needed an operator

**Showed.** A staged run of the simulator found it. A spare's disk hung just after its grant, and the recovery did not end by itself.

**Cause.** A fork needs every memory that has given its grant and still answers.

**Fix.** The process that forked waits 16 s, while status [names the memory](hung-disk-stalls-a-recovery-in-silence.md). Then it replaces its fork under a higher ballot, as a second `tenure recover` would.
The failed disks count as silent, so they must be too few to be a majority, and `spec/fork.pml` holds as it is. The operator's consent passes only to a fork that finds the first one the newest record, and keeps all of it, [earlier history too](second-fork-loses-more-than-was-confirmed.md).

To count the first fork decided without that disk would be quicker. But its head names the disk, so a takeover would judge it by another rule than its leader had.
Another process does not replace the fork unasked: it has no operator's word, and has checked neither the clocks nor the map. So if the first one dies too, the host must still be stopped.
Status then names it, and its advice works (`BadSpareInMidFork.IsNamedByTheNextProcessIfTheFirstDies`). That breaks no promise: until the fork is decided the group has no majority.

**Cost.** The epochs of those 16 s are written off too.

**Test.** `BadSpareInMidFork.*`. The simulator's oracle excused the replacement of a fork that waits for a host which is down or hangs. It now does so for a disk that is full or hangs too,
but only if the process that forked has waited its time, or a death has just called for another recovery. A pause or a hang that is too short to show excuses nothing. A host counts as down if it was at any moment of the ballot:
on seed 7200050 of `forks`, one died after the ballot began, and was back 14 ms before the fork, too late to be heard.
