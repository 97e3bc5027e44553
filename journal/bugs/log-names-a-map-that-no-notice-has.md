# A log named a map that no notice had, and its shards lost their primaries

**Showed.** All processes but one died within a beat of a change of the map. The survivor left every shard without a primary for a second, and for as long as the map's own
memories were down, though the group's were all up. Even a shard whose set had only that survivor left got none.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A leader wrote [the map's version](old-map-gives-shards-to-former-candidates.md) in its log at once, and the map in the notices only at its next beat. And a leader that was
behind made no move at all, not even one that every map would make. In a late seal it also took a shard from a live server that had been given it at once.

**Fix.** A cell's leader posts the notices before the version, on the connection that its records take. A leader that is behind all the same gives a shard to the only server of its set
that is not dead, and seals the epoch of a value at once by itself. In format 1 a set counts in full, as it did in 0.2.0.

**Test.** `OldMap.AMapIsInTheNoticesBeforeALogNamesIt`, `AssignerWithAnOldMap.GivesAShardToTheOnlyServerLeftInItsSet` and `AssignerWithAnOldMap.LetsAValueAtOnceStand…`.

**Cost.** At each new map a group's next record waits one round trip, or 6 ms if a memory is slow.
