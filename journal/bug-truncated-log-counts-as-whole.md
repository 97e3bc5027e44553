# A log that was cut short under a running host counted as whole

**Showed.** A log's file was truncated while its host ran. The next write made it as long as before, and the memory counted as whole until the scrub came by, days later.

**Cause.** Only a start compared the files' sizes with what had been written.

**Fix.** The flusher does so each second, and before each write. What is missing is told to the leader as a loss, like the archive's, until it has been written again.
A host that restarts in between forgets it, and leaves it to the scrub.

**Test.** `Reads.WhatIsCutOffARunningHostsLogIsALossUntilItIsWrittenAgain`.

**Cost.** One `fstat` for each write to a log's file.
