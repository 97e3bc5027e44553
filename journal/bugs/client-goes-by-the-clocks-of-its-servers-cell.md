# A client went by the clocks of its server's cell

**Showed.** Five hosts of one cell went 20 s ahead. Through its servers no move of another cell's shard won, and tables that had every epoch on time said that they had stalled. Tables at sound servers did so now and then.

**Found by** a separate review of the clients.

**Cause.** `Status` and `Ping` gave the median of one cell's clocks, and the libraries took it for every group's. Any standby's ping set a library's time.

**Fix.** Leaders tell their time, and whoever asked takes for skew only what no delay can explain.

- `Status` gives each group's own time, by which `coming_epoch(shard)` goes. The pod's time in it is that of most leaders.
- `Ping` counts the skew into `behind_ms`, for which tables allow already.
- A leader says that it is still at work on a proposal whose tick is far off, so that an asker who is ahead goes on waiting.
- A library takes the time only from the server in use, and allows for another's `behind_ms` only as far as it holds by that time.

[Fan-out caches and second servers](table-behind-caches-stalls-in-a-cell-that-is-ahead.md) have an entry of their own.

**Test.** `test_a_server_whose_cell_has_wrong_clocks_gives_the_coming_epoch_of_others`, `test_a_standby_whose_clocks_are_ahead_changes_neither_the_time_nor_what_is_late`, `CellAhead.*`, `ComingEpoch.*`.

**Cost.** Ten bytes in a leader's answer to a watch, and twenty in its status. One more short reply to each try of a proposal whose tick is over a third of a second away. If the clocks of the cells with most groups are wrong, `Status` gives their time through every server.
