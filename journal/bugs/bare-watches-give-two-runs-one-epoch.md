# Bare watches gave two runs one epoch

**Showed.** Two runs of a daemon watched their server with a `primary` and no `life`. Both were told of the same Failover, and fenced with its epoch.

**Found by** a model's test of storage daemons at 4e677a79. It had been listed as a limit.

**Cause.** The pod took such a watch for a monitor's, which [sends the same bytes](../runs.md#a-bare-watch-weighed-again).

**Fix.** The two now differ. With more than a read token such a watch is refused, unless it sets the new field `onlooker`. A watch without `early` that names its first epoch reads history, and is let in.
The libraries set the field for tables that give no tokens, and for watches without `early`, which storage that fences would set. A setting would have left the default unsafe.

**Test.** `test_a_writers_watch_of_one_server_names_a_run_or_says_that_it_looks_on`.

**Cost.** A new field. A monitor of one server needs the read token, the new library or that field. A daemon on generated code must name a `life` in its watch, even if it calls KeepAlive.
