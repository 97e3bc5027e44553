# The simulator asked for a sync in a pod that makes none

**Showed.** `tenure sim --kind races --seeds 914214518` at affa60e1: "epoch 13 of group 1 was reported before a majority had its seal". No answer was wrong.

**Cause.** The checker's. Two of five memories acknowledged the seal. A third was killed in the write, which was whole all the same, and came back as itself. Disks then filled.
A [reader](../full-disks.md#reading) found the seal on those three under one ballot, so every takeover must adopt it, and reported it.
The oracle counts such an unanswered write only once it is synced. With `durability = "memory"` it never is, and no acknowledged write is either: a power cut costs the memory its vote instead.

**Fix.** The oracle asks for the sync only where the pod syncs its writes. It still wants a majority under one ballot, and from then on holds every later ballot to that record.

**Test.** `FullDisks.LeaveASealReadableThatLandedUnansweredUnlessItNeedsASync`. Where writes are synced, the same scene must read as `UNAVAILABLE`.
