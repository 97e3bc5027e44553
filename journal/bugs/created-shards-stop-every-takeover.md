# Created shards stopped every takeover of a large group

**Showed.** A group of a million shards gained one shard in each of 9,000 epochs. Its next takeover took 13 s, or never ended: the processes deposed each other and called each other dead.

**Found by** a model's test of the log at 4e677a79.

**Cause.** An epoch's first birth made a column of four bytes for every row, and the seal freed it. The two records counted as their 60 bytes. So no checkpoint came, and one slice of the replay held the loop for seconds.
Deaths and hand-overs did the same. Two hops of one record also cost a pass over all the rows between them.

**Fix.** `Hops` keeps its columns, and notes the blocks of 64 rows that each failover uses. Only those are read and cleared. A slice also ends after 5 ms. [The cost of a replay](../replay-cost.md) has the rule, and what was left aside.

**Test.** The stories of births, deaths, failovers and hand-overs in `ReplayCost`, and `Replay.EndsASliceByTimeThoughLittleWasCounted`.

**Cost.** A table that has had a hop keeps four or eight bytes for each row until its next checkpoint. No format changed.
