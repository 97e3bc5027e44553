# `--wait-in-sync` passed over a set that had grown

**Found by** a model that put 4e677a79 into production by its documents.

**Showed.** The rolling reboot left a shard with one copy of three, and no alarm said so.

**Cause.** A set's full size was fixed by its first version.

**Fix.** The leader judges whether a grown set loses a copy or ends a move (`is_loss_after_growth`), and the record says which sets keep their size as the full one.

**Not taken.** With a plain high-water mark, every shard whose copy was moved off a leaving server would be short for good. The first fix guessed at moves in the table alone, and [guessed wrong](moved-copy-leaves-its-set-short-for-good.md).

**Test.** `OneSet.ASetThatHasGrownMissesWhatItDrops` and `OneSet.ACopyThatHasMovedIsNotMissed`.

**Cost.** An OutOfSync that touches a grown set goes as a list of changes, and not as one small record.
