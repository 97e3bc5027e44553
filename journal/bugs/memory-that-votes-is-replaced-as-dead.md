# A memory that voted could be replaced as a dead one

**Showed.** A log had three whole memories of five. The status showed one of them as down, and its replacement was accepted. The blank machine would have cost the log its majority.

**Found by** reading the checks of a replacement.

**Cause.** The dead must stay replaceable, so the checks are skipped for them. But a memory is shown as down also when its cell has not answered, or has yet to see it back.

**Fix.** A memory that votes in a log is up, whatever its cell says. One that returns only after the check is still replaced.

**Test.** `ChangesTest.AMemoryThatVotesIsNotTakenForDead`.
