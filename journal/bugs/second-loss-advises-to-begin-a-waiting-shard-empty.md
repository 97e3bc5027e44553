# After a second loss, the log advised beginning a waiting shard empty

**Found by** a model's test of the operator's tools at 8629ae68.

**Showed.** A lost shard had been created again, and still waited for its operator to give it its old copies, when its group was recovered once more. The log said that no server had a copy, and the reset that it advised erased all three.

**Cause.** An earlier shard's copy was spared only if the last loss lay before this shard's birth. A set tells of no loss but the last.

**Fix.** While a set is new, every copy of another shard from before the last loss is spared.

**Test.** `ReplicaOrigin.ASecondLossDoesNotGiveUpTheCopiesThatAShardWaitsFor`.
