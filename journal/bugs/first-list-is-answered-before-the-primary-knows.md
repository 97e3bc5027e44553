# A first list was answered before the primary knew of it

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A shard that any server could hold got a list. Its second server was named next, though the primary had never heard of that copy.

**Cause.** Only a change of candidates that were not empty overruled a tenure.

**Fix.** Any server that the primary has not been told of counts as added.

**Test.** `OneSet.TheFirstListOfAShardForAnyServerOverrulesItsTenure`.

**Cost.** A takeover for each shard that gets its first list while a daemon holds it.
