# A group that grew by steps outgrew its checkpoint

**Showed.** A million shards, each with the longest list that was allowed when it was added, took over 31 MiB. The group got no further checkpoint. And a primary whose list had become too long could not drop a copy.

**Found by** the work on [an earlier bug](checkpoint-too-large-stops-the-group.md).

**Cause.** A list was judged by the number of shards at the time, and stayed when the group grew.

**Fix.** It is judged by the shard's own index, which never changes: 16 servers for a group's first 262,144 shards, and 3 for the rest. A list that does not grow is always taken.

**Test.** `LargestSettledState.*`.

**Cost.** Those later shards can no longer have lists of 4 to 11, which a group of under 786,432 shards allowed. Lists that 0.2.0 left stay as they are.
