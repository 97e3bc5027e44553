# While the log was ahead of time, a table in a backlog passed for current

**Showed.** A slow table fell ever further behind, and `owner()` of both libraries gave a primary that had been replaced 6 s before.

**Found by** the separate reviews of 0.2.0.

**Cause.** A table found a backlog only by comparing its newest tick with the pod's time. In a log that is ahead, every tick is still to come.

**Fix.** While a log is ahead, its leader's answers to watches say how far it has come, and pings pass that on by group. A table that lacks more epochs than fit in its limit has stalled.

**Test.** `PrimariesTest.IsNotCurrentWhileItLagsBehindALogThatIsAheadOfTime`, its Python twin, and `Runs.AProcessSaysHowFarTheLogsOfItsWatchesAreAheadOfTime`.

**Cost.** A field in the API, which is empty while the logs are on time.
