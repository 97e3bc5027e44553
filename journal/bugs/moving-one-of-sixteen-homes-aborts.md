# Moving one of 16 homes aborts each primary's daemon

**Found by** three separate tests by models at 9247dd15: of the library, of the clients and of the block device.

**Showed.** A shard had 16 homes, the most that is allowed, and one was changed. The primary filled the new home, and its daemon aborted with all its other shards. So did each next primary.

**Cause.** The library let a set grow to one more than its homes, which is 17. The pod allows 16, and the C layer checked that by aborting.

**Fix.** A former home leaves in the same change that adds the new one. If the only former home is the primary, it leaves too, and resigns as it does after any move.
An interim primary may ask for no set without its own copy. It steps down, and now asks the members to claim the shard. Without that it claimed the shard again by itself, for ever.

**Test.** `OneOfTheMostHomesCanBeChanged` and `SoCanThatOfAnInterimPrimary` in `tests/replica/copies_test.cc`.
