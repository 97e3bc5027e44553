# A forced set passed a primary whose process had just hung

**Found by** a model's attempt to break [the fix for a volume without its processes](volume-without-its-processes-misses-a-forced-set.md).

**Showed.** An operator added a copy just after the primary's process hung. Its daemon acknowledged a write without that copy, which later served the old block. A list did the same to a shard that had lost its primary.

**Cause.** The change was written first, and the primary told afterwards. A guess at who could hear decided whether to write.

**Fix.** The order is reversed (`Additions`). The leader asks for the release, writes the change once it has come, and only then gives the shard anew. Lists go the same way, and are refused for a shard that has lost its primary, as sets are.
The guess is gone.

We weighed writing the set at once, and letting the added copy count only later. Then a shard has two sets, and every rule that names a primary or counts copies must know which to use.

**Test.** `AddedCopy.*` and `RulingsTest.AListAddsNoCopyToAShardThatHasLostItsPrimary`.

**Cost.** A shard is not served for one more record. A daemon on `Serve` that ignores `RELEASE` keeps an operator from adding a copy. Pods that fail over at ticks now ask for these releases too. Two messages have one more field.
