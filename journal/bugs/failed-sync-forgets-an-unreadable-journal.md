# After a failed sync, a journal that could not be read was forgotten

**Showed.** A short outage of shared storage lost a decided epoch on five hosts, which kept their votes.

**Found by** the separate reviews of 0.2.0.

**Cause.** What a failed sync of a log may have dropped was written again from the journal. A replay that could read nothing reported success, and the
journal was then replaced.

**Fix.** The flusher keeps the logs' unsynced writes in RAM, and reads nothing after its start. So a journal that is torn or unreadable no longer
matters to a running host. Reads see those writes until a sync has succeeded.

**Test.** `Syncs.WhatAFailedOneDroppedIsWrittenAgainThoughTheJournalCannotBeRead`.

**Cost.** RAM for the logs' share of one journal, some 4 to 8 MiB at most for a host, and twice that while syncs fail. One more copy of each write, on
the flusher's thread.
