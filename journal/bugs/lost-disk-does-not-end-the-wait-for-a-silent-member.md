# The word about a lost disk did not end the wait for a silent member

**Showed.** No server had a copy, and one member was silent. `tenure server lost-disk` changed nothing, and the log went on advising it.

**Found by** a model's test of the key-value store at ba378c33.

**Cause.** A shard began empty only on all of its members, so it waited for one that had been written off too.

**Fix.** The shard begins on the members that have answered, and the others leave the set. Its history forks, so a copy that turns up later is set aside.

**Test.** `AShardWithoutAnyCopyBeginsEmptyWithoutASilentMemberThatIsWrittenOff`.
