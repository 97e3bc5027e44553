# One death in the goal cell stopped a move for good

**Showed.** A server died while groups were moving into its cell of five. The move never ended, no server could be removed, and the moving groups no longer replaced their dead.

**Found by** the separate reviews of 0.2.0.

**Cause.** A goal was chosen once, every removal was refused during a move, and no memory of the old cell could be a spare.

**Fix.** A server whose memory does not work can be removed during a move. A group whose goal then has too few servers gathers in its old cell, and is given a new goal there, so the map needs no third cell for it. `doctor` names the server. A dead member is replaced before any other, by a memory that is leaving if there is no better.

**Test.** `DeathInMove`, in `tests/sim/death_in_move_test.cc`, and `Diagnosis.NamesTheServerThatAMoveWaitsFor`.

**Cost.** A group that turns back copies again what its old memories have missed.
