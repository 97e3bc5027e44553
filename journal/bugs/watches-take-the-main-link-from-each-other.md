# Watches took the main link from each other

**Showed.** Behind a cut, a C++ client with one watch for each side moved to another server every 5 s. Each time, one watch lost its epochs for a while.

**Found by** `CutFourWays.LeavesEachOfAClientsWatchesItsGroup`, once, under ASan, and by a separate review of the fixes.

**Cause.** Any watch whose detour brought most of its own groups had that server made the main one.

**Fix.** It takes most of the groups of all the client's watches together.

**Test.** `CutFourWays.MovesNoClientForTheSakeOfOneWatchAmongFour`.

**Cost.** None.
