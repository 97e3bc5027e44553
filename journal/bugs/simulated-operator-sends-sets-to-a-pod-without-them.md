# The simulated operator could not end a removal in a pod without sets

**Showed.** `tenure sim --changes` at affa60e1, seeds 914100176 and 914103297: "a change is not finished: 1 is leaving".

**Cause.** The simulator's. A change of shards was decided between a removal's look at the groups and its map, and left a shard with only candidates that were leaving. The removal rightly waited for an operator.
That operator always sent `SetCandidates`, which a pod with `sets = false` rejects, and rejections are excused while the pod changes.

**Fix.** In such a pod it sets a list, as the rejection advises and as `tenure shards` does. The removal must still end within the same time.

**Test.** `RemovalHeldByAList.*`, with sets and without.
