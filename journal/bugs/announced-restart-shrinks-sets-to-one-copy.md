# An announced restart shrank sets to one copy

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** Daemons heard `DEAD` of every restarting process, and dropped healthy copies.

**Cause.** `DaemonStream` did not look at whether a restart had been announced.

**Fix.** `DEAD` waits for the end of the restart, and for a new process to get the map. This was made in 54c72496.

**Test.** `Served.AnAnnouncedRestartTellsOnlyOfTheDeathsThatOutlastIt`.

**Cost.** A daemon hears of a real death only when the restart ends.
