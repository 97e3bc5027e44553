# A daemon's call moved shards in a pod without `keepalive`

**Found by** a model's test of failovers at 4e677a79.

**Showed.** One `KeepAlive`, or a first Hello, failed the server's shards over and cleared their tags.

**Cause.** The process published its daemon's whole sign, and leaders took the count of runs for a restart of the server.

**Fix.** Without `keepalive` it publishes only whether the daemon wants to be asked for releases.

**Test.** `ServedWithoutOptions.ANewRunMovesNoShardAndClearsNoTag`.

**Cost.** None. A like slip was mended with it: in a pod with `sets = false`, a change or a drop ended the daemon's run. It is now `REFUSED`.
