# A client's move in a pod that is cut drops every detour

**How it showed.** `CutFourWays.LeavesEachOfAClientsWatchesItsGroup` failed once on a crowded machine. That run kept no trace, so the cause below is not proved to be its own.

**Cause.** When the main link moved, as from a server that was late for a moment, no group counted as overdue at the new server. So the client closed all its detours, and the stream from the former server.
Those groups had no epoch until they were overdue again.

**Fix.** While a client uses a spare server, a move keeps the former stream and the detours for an epoch and two margins.

**Test.** That test, with the main server silent for a moment in its last two seconds, failed 3 times of 3 before, and passed 8 of 8 after.
This variant is not kept, since it depends on time.
