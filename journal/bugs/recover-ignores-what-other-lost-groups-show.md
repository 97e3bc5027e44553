# A recovery ignored the epochs of other groups that refused

**Showed.** After clocks had leapt, one group's only survivor had missed the leap. It was recovered with too low a horizon, though its neighbours showed the leap.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the command looked at other groups, and only at those that were sealing.

**Fix.** Every group reports the newest epoch that its log shows, and the process that takes `Recover` passes on the highest. A mark is taken for written off only if no seal or checkpoint has followed the fork, so a restored pod is no longer blind to 68 ticks.

**Test.** `Recovery.HeedsWhatOtherGroupsThatRefuseHaveSettled` and `Loss.ALogIsSeenToBeALittleAheadThoughItHasAFork`.

**Cost.** Each `Recover` first asks for the status of all groups.
