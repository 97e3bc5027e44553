# `OutOfSync` covered shards that the daemon had not taken over

**Showed.** A daemon that restarted on a blank disk, and answered `DEAD` with `tenure_out_of_sync`, could leave that disk as a shard's only copy in sync. The guide warned of it, and nothing prevented it.

**Found by** a separate review, which wrote a daemon from the guide.

**Cause.** The request named the last event that the daemon had seen. But to have seen a gain is not to have compared the copies.

**Fix.** The process covers a tenure only once a change of its set has been decided, or the daemon has named it in `taken_over`. That replaces `seen`.
A daemon that does neither drops no copy. The tests are `Served.ACopyLeavesOnlyTheSetsOfTenuresThatWereTakenOverBefore` and the planted bug `kServeDropsUnseen`.

| Option | Why not |
|---|---|
| Only a decided change counts | Every gain would cost an entry in the log, which `OutOfSync` is there to save |
| Never leave the caller's own copy alone | Another server's copy may be the blank one |

The process cannot check the daemon's word, here or in a change of one set.
