# A stop after a failed write-back was called clean

**Showed.** With `durability = "memory"`, a thin volume was full for a moment. Five hosts later stopped with exit code 0, and after the reboot had
lost their votes and settled epochs.

**Found by** the separate reviews of 0.2.0.

**Cause.** Linux reports a failed write-back once. The stop met that error, read the journal through the cache, synced a fresh descriptor, and vouched
for it in the reserve.

**Fix.** After an error a stop writes the logs' ends and the journal anew. It uses the reserve only over a journal of which no sync has failed, and
which reads the same past the cache, since the error may have gone to an earlier life of the host. Otherwise it says that it was not clean.

**Test.** `Syncs.AStopAfterAFailedOneIsCleanOnlyIfTheJournalIsWrittenAnew`, `NoRoom.AStopDoesNotVouchForAJournalThatOnlyTheCacheHas`.
