# A rebalance in a restart moved shards long after it had ended

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** The command moved nothing, blamed clients and exited with 0. Forty shards moved when the restart ended.

**Cause.** A rebalance counted its 64 epochs only in seals that looked for moves, and none does in a restart.

**Fix.** It also lapses 64 epochs after it was confirmed. The command fails while a restart is under way.

**Test.** `test_a_rebalance_is_refused_in_a_restart_and_does_not_outlast_it`.

**Cost.** None.
