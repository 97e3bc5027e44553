# `--wait-in-sync` passed over a set that had grown

**Found by** a model that put 4e677a79 into production by its documents.

**Showed.** The rolling reboot left a shard with one copy of three, and no alarm said so.

**Cause.** A set's full size was fixed by its first version.

**Fix.** The full size rises with the servers that serve in the set. It falls again only at the end of a move: the next change of size is no OutOfSync, keeps the newcomer, and drops as many others, none of them drained or being replaced.

**Not taken.** With a plain high-water mark, every shard whose copy was moved off a leaving server would be short for good.

**Test.** `OneSet.ASetThatHasGrownMissesWhatItDrops` and `OneSet.ACopyThatHasMovedIsNotMissed`.

**Cost.** A set that is made smaller on purpose counts as short. The full size decides no value, so the rule also holds for old records.
