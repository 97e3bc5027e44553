# A shard that was created again began empty beside its copy

**Showed.** After a restore, the operator created a shard again and kept its only copy as the log advised. The pod excused that home while its daemon was stopped. When the daemon returned, the shard began empty and the copy was set aside.

**Found by** a model's test of the key-value store at ba378c33.

**Cause.** The takeover waited for the excused home, but then chose only among the members.

**Fix.** Only a reset passes over a copy that has been found outside the set.

**Test.** `AShardThatIsCreatedAgainGoesOnFromTheKeptCopyOfAnExcusedHome`.
