# A lone read of an old epoch stalled the leader of a large group

**Showed.** In a group of a million shards, a read of one shard went through a segment of 78 MB in one step, which took 70 ms of CPU. A segment can be twice as long.

**Found by** a review of [the slices of other replays](large-state-stalls-its-leader.md).

**Cause.** An excerpt costs a quarter of a table, and so was never sliced.

**Fix.** It takes 1 MiB in a step, or one record if that is longer. The longest step of that read takes 7 ms.

**Test.** `Excerpt.TakesALongSegmentASliceAtATime`, `ValuesAhead.AreSearchedForALoneReadASliceAtATime`.

**Cost.** Such a read takes a step for each MiB.
