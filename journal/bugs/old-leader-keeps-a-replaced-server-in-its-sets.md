# Before `tenure upgrade`, a replacement was decided that nothing guarded

**Showed.** In a pod that was half rolled, a replacement was `DECIDED` while a leader of 0.2.0 kept the server in a set. The blank machine became that shard's primary.
And in format 1, [replacements of running servers](replacements-together-take-the-majority.md) could still take a majority together.

**Found by** a separate review of the operator's tools.

**Cause.** A leader of 0.2.0 lists no sets, which was read as "no set has it". A map of format 1 records no swaps.

**Fix.** In format 1 a replacement is refused while the server runs, or while a group's leader runs 0.2.0. To refuse them all would leave no safe way on for a pod whose upgrade a dead server bars.

**Test.** `ChangesInFormat1.*`, and `test_a_dead_server_is_replaced_only_once_no_leader_runs_the_last_release` in `tests/upgrade`.

**Cost.** Until the upgrade, a running server must be stopped first, in a local pod too. A dead one waits for the end of the roll.
