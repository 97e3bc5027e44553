# A set that had grown lost a copy without an alarm

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** It had grown while a member was drained, or its first drop was of a dead member.

**Cause.** [The first fix for sets that grow](wait-in-sync-passes-over-a-set-that-grew.md) knew nothing of who lives.

**Fix.** The leader judges each drop, by the lives that it knows.

**Test.** `OneSet.ASetThatHasGrownMissesWhatItDrops`.

**Cost.** None beyond that fix's.
