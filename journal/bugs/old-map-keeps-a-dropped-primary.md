# A leader with an old map kept a primary that its set had dropped

**Showed.** A primary of an added shard left itself out of the set. A stalled process took over, and sealed the next epoch with that primary.

**Found by** the separate reviews of 0.2.0.

**Cause.** The seal took the primary of every shard beyond its map for alive and a candidate, and `has_dropped_primary` skipped those shards.

**Fix.** Such a shard may still lose its primary, by a death or by its set. It only goes to nobody new until the map has come.

**Test.** `AssignerWithAnOldMap.TakesAShardFromAPrimaryThatItsSetLeavesOut`, in both formats.
