# A repeat of decided lists was refused

**Found** by a model's attempt to break the fixes at 5f94e853.

**Problem.** After an unrelated list and a removal, the repeat of a change was told that nothing had changed, though its lists were in force.

**Cause.** The pod knew a repeat only by the digest of the last lists.

**Fix.** No try is `REFUSED` if its shards have been stamped since the map that it names. A library that dates its call anew can still be told so.

**Test.** `Lists.ThatMayHaveBeenSetByAnEarlierTryAreNotRefused`.

**Cost.** Bad input that meets a rival's lists is `UNAVAILABLE` once.
