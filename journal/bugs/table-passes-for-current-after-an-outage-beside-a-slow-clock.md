# A table passes for current after an outage, beside a slow clock

It was also in e640ff7f, before the redesign.

**Showed.** After a blackout of 4 s, three C++ tables answered for one group with an epoch that was 4.1 s old, for up to 92 ms. They should have said that they were not current.
The values were those of the epoch that they named.

**Found by** the promise check's `table_is_current`, with seed 92002 on 48 servers. One memory host of each cell had a clock that was 0.7 s behind.

**Cause.** A group that has a bare majority, with one slow clock, is held back by that clock. Its leader then tells watchers its settled epoch.
`Lags::note_ahead` takes the whole age of that epoch for the clocks' lag, though most of it may be an outage that is not yet sealed.
Pings pass it on as `behind_ms`, and the tables of both libraries excuse that much.

**Test.** `BareMajority.ExcusesTablesForASlowClockAndNotForAnOutage` was told a lag of 6.2 s before the fix. A script staged it on real processes, with Python's table, an outage of 6 s and a slow disk.

| Daemons | The clock | Oldest answer | Lag that pings told |
|---|---|---|---|
| ec197559, twice | 0.7 s behind | 10.0 s | 8.5 s |
| e640ff7f | 0.7 s behind | 8.2 s | 7.6 s |
| ec197559 | Right | 1.6 s | None |

**Wrong guesses.** The first was that tables go only by when an epoch arrives. They go by its age too.
A staging with quick disks showed nothing, and nor did one whose table was made during the outage.

**Fix.** The leader sends the lag that it measures itself, and a watcher adds only its own clock's lead over the leader's. No age of an epoch counts as a lag.
