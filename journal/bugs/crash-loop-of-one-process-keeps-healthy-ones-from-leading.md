# One process in a crash loop kept the healthy ones from leading

**Showed.** A process whose memory host was down died just after each takeover, and was back within the suspicion time. No epoch settled for 18 s, beside four healthy processes.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Each new run ranked first, and claimed the groups after half a timeout. The next rank waits a whole one, and `Turn::see` began that wait again at each claim.

**Fix.** A beat says which of its claims have yet to seal anything. Each holder that comes and goes so moves every rank up by one, and the first to the end, until the group decides.
The test is `TurnTest.HoldersThatDecideNothingMoveTheRanksUpHoweverLongTheyLast`, and `standoffs` seeds catch the planted `kAnyClaimIsProgress`.

**Tried.** The first fix summed the vacancies, and took any claim of three timeouts for progress. A loop that was just slower defeated it. Before that, a stalled claim never ended the wait. `BadDiskAfterPowerCut` then failed: the next rank rose in the moment between two ballots of a leader that had waited out an absent memory, and had to wait it out again.
By reasoning only: counting all time since the last decision lets several ranks fall due under one claim, and then rise together. Ranking young runs last changes who leads after every staggered start.
A simulated loop that restarted at the very moment of its death did not show the bug, and was dropped.

Deleting `Rescue::note_vacancy`, so that only progress counts off the board too, put the rescue of a looping cell beyond the bound of `CrashLoop.OfAWholeCell…`. It only ever shortens a wait, and stays.
`CellState::has_holder_by_route` stays too, by reasoning: processes that lead a moving group through relays share no board, and a row shows the progress of whole cells only.

**Cost.** `Beat::unproven`, in wire version 7, and one more change of the beat after a takeover. No time in a single failover.
