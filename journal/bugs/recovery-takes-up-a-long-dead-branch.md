# A second recovery took up a dead branch that was much longer than the live one

**Showed.** The live branch lay over the start of a dead one, which stuck out by over 64 MiB, on the only disk left. That had no journal. The recovery kept the dead branch.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The search for forks went only 64 MiB back from a log's end. Nor did it go below the record of a journal that was older than its log.

**Fix.** It has no limit, and a record sets one only if the host's files match each other. No sampling would do: the live branch may be shorter than one segment, and lie anywhere.

**Test.** `LongDeadBranch.*`, `DeadBranch.StaysDeadThoughAnOldJournalStillNamesIt`.

**Cost.** The preview, and then the recovery, each read in full every log whose journal is lost, old or damaged. Other logs cost no more than before.
