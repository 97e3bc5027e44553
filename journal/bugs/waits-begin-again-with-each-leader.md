# Waits began again with each leader

**Showed.** While a cell's leader changed more often than a wait lasts, no shard went home, the pod map kept a dead memory, and groups kept full and hung disks.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each was counted in a ballot, or in the role of the reconciler.

**Fix.** The process counts. Every process notes since when each server has served, and each disk of its cell has failed. It adds up the time for which its ballots had no use of a hung disk. A former reconciler goes on watching an absence that it has seen.

What it has added up expires, and each ballot gives the memory 16 beats to answer. Without that, a memory that had been well for hours was replaced for being last to answer a takeover.

**Test.** `OldWait.*`, and `Waits`, in `tests/sim/waits_test.cc`.

**Cost.** While a map replica is absent, former reconcilers too read the map's memories once a second.
