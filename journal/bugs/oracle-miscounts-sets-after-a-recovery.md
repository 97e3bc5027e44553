# The simulator miscounts a created shard's sets after a recovery

**Mended.** Both were in the checker only. Both showed with `--kind shards` at d737b2ed.

**Seed 950078396:** "shard 1 resumes with candidates that it never had". A hole in the log had the birth that made the shard's row. Its deletion, beyond the hole, then fitted no row and was passed over.
So its second birth had the right servers, and a version that was short by two. The oracle allowed only for the change in the hole. It now also counts those that had no row.

**Seed 950088517:** "group 1 has no live primary in force for shard 4". One recovery lost the shard, and a second found it again. The auditor compared only the rows that it still had, and so kept another version than the pod.
Its operator named that version, and was rightly told `CONFLICT` for ever. It now compares the recovered rows too.

**Test.** Only the seeds, in `ShardSeeds.ThoseThatOnceFailedPass`.

**The same seed later:** "the number 5 was given twice", once messages had changed. A recovery had lost the created shard 5, the pod map had added a shard of that number, and an operator created the lost one again in its place, as [the manual](../../docs/recovery.md) says to.
The oracle did not know that rule. It now allows it only after a loss, for a row that the map added and that has had no primary since, and by a call that names the number and the loss. Two of the 2,001 seeds from 950088000 had failed so.
