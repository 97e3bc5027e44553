# An announced restart made daemons drop good copies

**Showed.** While the processes restarted, `Serve` told each daemon that nearly every other server was `DEAD`: 38 of 39 in the simulator. Sets then shrank to one copy.

**Cause.** It was a choice, since a primary that is not told may wait for a storage daemon that is down. But shards wait in a restart anyway, and a daemon can drop a silent copy by itself.

**Fix.** `DEAD` is withheld until the restart is over, and for a process's first three timeouts, in which it may lack the map that announces one.
The test is `Served.AnAnnouncedRestartTellsOnlyOfTheDeathsThatOutlastIt`.
