# A log that was cut short under a running host counted as whole

**Showed.** A log's file was truncated while its host ran. The next write made it as long as before, and the memory counted as whole until the scrub came by, days later.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Only a start compared the files' sizes with what had been written.

**Fix.** The flusher does so each second, and before each write. What is missing is told to the leader as a loss, like the archive's, until it has been written again.
The sector after the file's label keeps that over a restart, and older releases do not read it. A file that is deleted is made anew, and all of it is a loss.

**Test.** `Reads.WhatIsCutOffARunningHostsLogIsALossUntilItIsWrittenAgain`, `Reads.ARestartDoesNotForgetWhatWasCutOff`, `Reads.ALogThatIsDeletedUnderItsHostIsALossAndGetsANewFile`.

**Cost.** One `fstat` for each write to a log's file.
