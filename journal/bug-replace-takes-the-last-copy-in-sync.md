# A replacement blanked a shard's last copy in sync

**Showed.** The set was {3}. `tenure server replace 3` exited with 0, and the blank machine became the primary.

**Cause.** A replacement looked at memories, and never at sets.

**Fix.** It asks as a removal does, unless it has `--force`. Before it blanks the server or writes its folder, the command takes it out of every other set, each at the version that it read.

**Test.** `ChangesTest.AReplacementTakesALastCopyOnlyByForce`, `test_a_replacement_takes_a_last_copy_only_by_force_and_leaves_the_other_sets`.

**Cost.** While any group has no leader, a replacement needs `--force`.
