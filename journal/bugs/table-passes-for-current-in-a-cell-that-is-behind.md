# A table passed for current in a cell that was behind

**Showed.** Five hosts of its server's cell went 20 s behind, and the queue on a table's link grew to 8 s. For a shard of another cell, `owner()` gave answers that were 7 s old.

**Found by** a separate review that attacked [the fix for a cell that is ahead](client-goes-by-the-clocks-of-its-servers-cell.md). It was there before that fix.

**Cause.** A table measures an epoch's age by its server's time, unless pings say that the log is ahead of that. Only a leader could say so, and this one was on time by its own clocks.
Besides, both libraries forgot what a ping had said once that epoch's tick was due, though the next ping was still in the queue. And between pings they took such a log to go at half pace.

**Fix.** A server tells of every settled epoch that it meets well before its own tick, also by way of a fan-out cache. A library believes that until the server in use has told a time beyond the tick, and reckons with full pace meanwhile.

**Test.** `CellBehind.*`, `PrimariesTest.KnowsOfALogThatIsAheadByLessThanItsPingsAreLate`, `test_a_log_is_ahead_until_a_ping_shows_that_its_tick_has_come`.

**Cost.** Such a server's pings name each group that is watched there. A table cannot tell at which pace a log that is ahead goes, and assumes the worse. So on a link that queues it says that such a group has stalled after half the usual delay.
