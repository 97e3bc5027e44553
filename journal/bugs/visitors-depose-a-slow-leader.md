# Visitors kept deposing a slow leader

**Showed.** `pileups` seed 7100099 at e258ea16. In a cell that a cut had split, rescuers took groups from a member that sealed on time: 75 takeovers in 40 s.

**Found by** a sweep of the simulator.

**Cause.** Some groups had no majority, so visitors kept coming. The leader's links were slow, and at first sight its last pulse could be older than the suspicion time. A visitor that had waited for its rank took such a vacancy at once, and each new visit had forgotten the margin.

**Fix.** That of [the returning cell](returning-cell-is-taken-over-twice.md): the visitor waits one timeout. With only that line added to e258ea16, the seed has 10 takeovers, of which 8 are the pod's first.

**Test.** `TurnTest.AVisitorDoesNotGoByItsFirstSightOfAVacancy`. Two scripted scenes with the same cut did not show the duel, and were dropped.
