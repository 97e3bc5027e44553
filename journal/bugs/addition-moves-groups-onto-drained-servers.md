# An addition moved groups onto drained servers

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** Two servers were drained, a third was added to their cell, and two groups moved there. Stopping the two stopped those groups.

**Cause.** The test of a group's way counted awaited swaps, and no drains.

**Fix.** It counts both, for every move. An addition whose moves that would bar is refused, and names the server to undrain, since groups are shared out only once.

**Test.** `CellsOfFewRacks.GetNoGroupWhileMostOfItsMembersCouldBeDrained`.

**Cost.** An addition or a removal may have to wait for an undrain. A cell that is drained while its newcomers are joining gets no groups.
