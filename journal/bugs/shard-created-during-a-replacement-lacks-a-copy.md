# A shard that was created during a replacement lacked a copy

**Found by** a model that put 4e677a79 into production by its documents.

**Showed.** With `candidates = 3`, 7 of 20 new shards had two, and none counted as short.

**Cause.** `first_set` left out drawn servers that could hold no copy.

**Fix.** Another server takes the place of each, if it can in another zone and rack. A pod that has too few refuses the creation, and asks for named candidates. So creations no longer stick on a number whose drawn servers are all gone.

**Test.** `OneSet.ACreatedShardGetsAnotherServerInPlaceOfOneThatCanHoldNoCopy`.

**Cost.** That refusal. Births have always spelt out their servers, so no format changes.
