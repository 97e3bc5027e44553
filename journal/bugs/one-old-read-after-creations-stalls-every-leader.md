# One read of an old epoch stalled every leader in turn

**Showed.** Four reads of an epoch among 4,000 with a creation were all `UNAVAILABLE`. They caused six takeovers, and 43% of the shards lost healthy primaries.

**Found by** a model's test of the log at 4e677a79.

**Cause.** That of [the takeovers after creations](created-shards-stop-every-takeover.md), met by `Ledger::recall`.

**Fix.** The same, so segments that are already stored become cheap too. A recall's slice also ends after 5 ms.
There are more slices now, and a watch that went to the front between two of them made the segment begin again. A segment that is begun is now finished first.

**Test.** `ReplayCost` and `Ledger.EndsASliceWhenTimeIsUpYetGetsOn`.

**Cost.** A watch that is far behind may wait for the rest of one other segment.
