# A replacement erased history that a removal protected

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** A server that was switched off had the last sound copy of some history. `remove` was refused. `replace` succeeded, and 11 of 60 decided epochs were gone.

**Cause.** There were three checks of history, and each command called its own choice of them.

**Fix.** They are one function of [the one check](../one-check.md), for every change that gives a disk up. No check can see rot that the scrub has yet to find.

**Test.** `ChangesTest.EveryChangeThatGivesADiskUpProtectsTheSameHistory`.

**Cost.** While a group lacks some history, to replace a dead server of its cell takes `--force`.
