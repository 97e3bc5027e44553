# An old run still ended the new one, by its KeepAlive

**Showed.** (a) A run hung between its table and its first `KeepAlive`, and was replaced. It woke, and its `KeepAlive` ended its successor's. (b) The same happened if the list of runs was lost or damaged.
Its own table was refused, so the server was left with no run at all.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** (a) Each call had an order of its own, and the libraries gave a run two lives. (b) Only watches carried anything by which to order them.

**Fix.** (a) A life that is old in one call cannot begin in the other, and a program's table and `KeepAlive` share a life. A forked child of a Python program inherits none. (b) A response has a stamp, and a run repeats its first. Both calls are then ordered
by one rule, which also counts the runs that a part of the list still has.

**Test.** `DaemonRuns.ARunThatHungBetweenItsTwoCallsIsOldInBoth`, `test_a_run_that_hung_between_its_table_and_its_keep_alive_stays_old` and `test_keep_alives_stay_in_order_when_the_list_of_runs_is_lost`.

**Cost.** Two fields in the API. A client that repeats no stamp has only the list: nothing else in its requests has an order.
