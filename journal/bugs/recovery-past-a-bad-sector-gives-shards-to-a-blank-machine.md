# A recovery past a bad sector gave shards to a blank machine

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** The only surviving disk had a bad sector where a replacement's eviction lay. After `recover` and `resume`, the blank machine was a primary.

**Cause.** A roster from beyond the hole made the recovery believe that the log had followed the replacement.

**Fix.** The table notes which map it had followed at its first hole, and the recovery makes every later eviction again. A log with a hole also counts as one that has settled epochs, so the recovery asks about the clocks.

**Test.** `MapRecords.AnEvictionThatLayInAHoleIsMadeAgain`.

**Cost.** A copy that had rejoined beyond the hole is evicted again.
