# A read error at a start erased the journal

**Showed.** Hosts that started during two seconds of EIO came up as damaged and empty, and wrote that over their sound journals when the disk was
back.

**Found by** the separate reviews of 0.2.0.

**Cause.** A read that failed was taken for bytes that are missing, in labels, changes, the reserve and the listing of logs.

**Fix.** It is an error everywhere. A start [waits for 10 s](../../docs/memory-host.md#reads-that-fail). If the disk then keeps a probe, the sectors that
still fail are damage, and the old journal stays under another name. Otherwise the host exits.

**Test.** `Reads.AStartWaitsForThemAndHasLostNothing`, `Reads.AStartThatGivesUpTouchesNothingAndTheNextFindsAll`,
`Reads.ASectorOfTheJournalThatStaysBadIsDamageAndTheFileIsKept`.

**Cost.** A host with a bad sector in its journal starts 10 s later.
