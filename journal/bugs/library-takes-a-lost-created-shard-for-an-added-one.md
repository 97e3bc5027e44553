# The library took a lost created shard for an added one

**Found by** a model's test of the operator's tools at 8629ae68.

**Showed.** A recovery lost a `shard create` and a later `shards --total`. The plain shard with that number answered with the created one's data, and `shard create --lost-through` got `CONFLICT`.

**Cause.** The daemons proposed a primary for every shard in doubt of which they had a copy. The pod lets a lost shard take its number back only from a shard that has had no primary.

**Fix.** A daemon whose copy may be of a lost shard proposes nobody, and logs why.

**What is left.** A home that has no copy may still propose a primary. The operator must then delete the plain shard first, as the log says, and that erases nothing.

**Tests.** `ReplicaOrigin.AShardThatComesBackLeavesTheCopiesOfALaterOneAlone`.
