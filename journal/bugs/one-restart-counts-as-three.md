# One restart counts as three

**Showed.** The simulator found it, on seed 773400. All clocks had been ahead and were right again, and all processes but one restarted.
Some shards got three new tokens on the same server. The third had to wait for a tick, and came 400 ms after the restart.

**Cause.** Stamps never fall, so the old runs' were still in the future. A new run stamps by its clock until it hears of that.
A leader heard of the new run, then of the old one from the survivor, and then of the new one again. It took each change for a restart.

**Fix.** No process keeps or passes on a stamp from the future. [A row](../rounds.md) gives each sign's age, so the old run's signs are older than the new one's whatever the clocks did.

**Tried.** A sign from the future that displaced a live run was no reason for a failover, for up to a timeout (a12b97a0). A separate review of that fix showed that a true restart under a steadily fast clock looks the same.
The server's own watch then began before the renewal, and the old token could still change the set. That was worse, so it was undone.

**Test.** `RestartUnderFutureStamps.*`.
