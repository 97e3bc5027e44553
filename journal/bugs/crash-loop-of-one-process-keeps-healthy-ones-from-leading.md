# One process in a crash loop kept the healthy ones from leading

**Showed.** A process whose memory host was down died just after each takeover, and was back within the suspicion time. No epoch settled for 18 s, beside four healthy processes.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** Each new run ranked first, and claimed the groups after half a timeout. The next rank waits a whole one, and `Turn::see` began that wait again at each claim.

**Fix.** A claim only interrupts the wait. It ends it once it has lasted for `Pace::probation`, by when its holder has decided what was due or is seen to be stalled. The wait still begins anew if the same claim comes back, or after the process's own claim.
The test is `TurnTest.ClaimsThatDoNotLastOnlyInterruptTheWait`.

**Tried.** At first a stalled claim never ended the wait. `BadDiskAfterPowerCut` then failed: the next rank rose in the moment between two ballots of a leader that had waited out an absent memory, and had to wait it out again.
By reasoning only: counting all time since the last decision lets several ranks fall due under one claim, and then rise together. Ranking young runs last changes who leads after every staggered start.
A simulated loop that restarted at the very moment of its death did not show the bug, and was dropped.

**Cost.** None in a single failover. The board does not show decisions, so a run that replays a log for longer than the probation and then dies still passes for progress.
