# A table at a server that was not ready said that it had stalled

**Showed.** A log was 15 s ahead of time, and a table's server lost its links to the memories. The table had every epoch, and said `Stalled` in 42 of 45 seconds, also after the log had caught up.

**Found by** a separate review of the clients. It came with [another fix](table-passes-for-current-in-a-cell-that-is-behind.md).

**Cause.** The libraries reckon that such a log goes on at full pace, until a ping names a later epoch or tells a time beyond the tick. A server that was not ready did neither.

**Fix.** It too names the logs that are ahead. If the server in use tells no time, each of its pings takes the place of all that was reckoned before.
Since [a later fix](unready-server-lets-an-old-table-pass-for-current.md) only a server of 0.2.0 tells none.

**Test.** `PrimariesTest.ReckonsNoFurtherThanAServerThatTellsNoTimeSays`, `test_a_log_is_ahead_no_further_than_a_server_that_tells_no_time_says`.
