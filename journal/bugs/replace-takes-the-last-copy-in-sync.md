# A replacement blanked a shard's last copy in sync

**Showed.** The set was {3}. `tenure server replace 3` exited with 0, and the blank machine became the primary.

**Found by** the separate reviews of 0.2.0.

**Cause.** A replacement looked at memories, and never at sets.

**Fix.** It asks as a removal does, unless it has `--force`. Before it answers, the process takes the server out of every other set, each at the version that was judged.
At first only the command did that, so after a program's own `Change` the blank machine passed for a copy, and the real one could be removed.
Nor can a primary [add it again](replaced-server-returns-to-its-set.md).

**Test.** `LastCopies.ABlankMachinePassesForNoCopy`, `ChangesTest.AReplacementTakesALastCopyOnlyByForce`, `test_a_replacement_takes_a_last_copy_only_by_force_and_leaves_the_other_sets`.

**Cost.** While any group has no leader, a replacement needs `--force`. A leader of 0.2.0 leaves the server in its sets.
