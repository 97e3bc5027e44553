# A planned move sent no RELEASE over a cut

**Found by** a model's test of failovers at 4e677a79.

**Showed.** A drain took shards from a live daemon whose process had its messages cut, and never asked it.

**Cause.** The leader sent its request only directly.

**Fix.** A release that has not come within 15 ms is asked for again: by mail, or for another cell through the cell-mates of both ends.

**Not taken.** The router finds a way round a cut by probing, but only for queries to leaders, which have answers to time.

**Test.** `Served.ADrainAsksADaemonWhoseProcessIsCutOffFromMessages`.

**Cost.** Up to 14 more copies of a request in each epoch, while a daemon of another cell has yet to release.
