# Storage that kept a probe passed for working

**Showed.** While no old byte could be read for over 10 s, and a new file could, a host started as damaged, wrote zeros over a sound page of a log, and called
archived history lost. A path that failed every other read made a start take sound pages for bad.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The only evidence that [just sectors were bad](read-error-at-start-erases-the-journal.md) was a probe or a label, which storage can give from its own cache. And a page was tried once.

**Fix.** Half of a sample of the file's own pages must be readable too, and a start tries a page 16 times. Otherwise the file is away, and nothing is touched.
The sample has no page twice: at first all that fell into a hole were taken just after it, so one bad sector there passed for the whole file.

**Test.** `Reads.AFileOfWhichNothingCanBeReadIsAwayAndNotDamaged`, `Reads.AFileThatStaysAwayCanBeMovedAside`, `Reads.AWriteClearsNoPageOfALogThatIsAway`,
`Reads.OneSectorThatStaysBadJustAfterAHoleIsZerosToo`, `Reads.ALogThatGivesOnlyWhatWasWrittenLastIsAway`, `Reads.ThoseThatFailNowAndThenAreNoDamage`, `Archived.OneThatKeepsAProbeAndGivesNoChunkHasLostNothing`.

**Cost.** A host with a file that is mostly bad does not start until an operator moves that file away.
