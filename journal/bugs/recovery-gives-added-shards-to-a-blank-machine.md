# A recovery gave added shards to a blank machine

**Showed.** It had lost a `--total` and a replacement. After `resume` the blank machine was the primary of 8 shards.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** The evictions were repeated before the shards were added again.

**Fix.** They are repeated afterwards too.

**Test.** `MapRecords.AShardThatALossAddsAgainHasNoMachineThatWasReplacedSince`.

**Cost.** None.
