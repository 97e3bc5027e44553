# A table missed shards that were added just before a takeover

**Found by** the fix of [its sibling](added-shard-stays-vacant-in-tables.md), which left it without a test. It was never seen on a real pod.

**Showed.** Added shards without a primary stayed vacant in a running table, if the leader had started from a checkpoint between the addition and the next seal.

**Cause.** A checkpoint did not say that rows had just been added. Nor did an addition count as news, so a watch that skipped a long run of quiet epochs could pass it.

**Fix.** A checkpoint has the first such row, and `first_news_from` stops at an addition.

**Test.** `Sets.AddedShardsAreNewsThoughACheckpointComesBeforeTheirSeal`.

**Cost.** A field of checkpoints.
