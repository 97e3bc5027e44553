# A storage daemon in a crash loop swelled the leader and stalled takeovers

**Showed.** After 300 runs of one daemon in a pod of a million shards, the leader had grown from 48 to 445 MB, and the next takeover took 3.6 s.

**Found by** a model's test of the log at 4e677a79.

**Cause.** Each new run passed over every row, dated the server's tenures anew, and kept their indexes until the next checkpoint. None of that counted as work.

**Fix.** A run is one epoch for its server, which outranks the earlier epochs of that server's rows. A checkpoint has the same bytes as before. The renewed shards of an epoch are worked out when a watcher asks.
Counting the pass as work would have been shorter, but every few restarts would then have written a checkpoint, for ever. [The cost of a replay](../replay-cost.md) has the rule, and what was left aside.

**Test.** The story "a daemon restarts" in `ReplayCost`. `StoredMeaning` holds every token and every renewal to what the old code gave.

**Cost.** The page of an epoch with a new run costs its leader a pass over the rows. No format changed.
