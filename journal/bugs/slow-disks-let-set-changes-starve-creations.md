# Slow disks let changes of sets starve creations

**Found by** a model's test of the core at d9f2a862.

**Showed.** With syncs of 250 ms and a steady trickle of changes of sets, no shard was created or deleted in a minute.

**Cause.** While a seal is always due, every fourth record is another kind, and those had a fixed order.

**Fix.** Lists, sets and creations take turns there too.

**Test.** `SlowDisksWithASealAlwaysDue.LetNoStreamOfSetsStarveACreation`.

**Cost.** None.
