# Tables stalled on slow disks under load

**Showed.** With syncs of 500 ms and clients that kept proposing, epochs settled 3 to 12 s late, and no table answered for half a minute.

**Found by** the promise check, in seeds 930004 and 930032.

**Cause.** A table answers only while its newest epoch is under 2.4 s old. Two things multiplied.

- A commit takes two syncs, but a record took four. A leader's next record arrived a millisecond after the next commit had begun, for other groups, and so sat through two.
- An epoch took two records or three. Proposals for the epochs that a late seal passes over had [a record of their own](../late-seals.md), and refusals another. The seal that followed could reach only the epoch that was due before those.

**Fix.** After a slow commit, the flusher waits a thirty-second of that time, so that all groups come to share one. And a late seal carries those early values and refusals itself, in a new field.
They keep a record of their own if they are over 65,536, or if one names a server that the seal would have to move the shard from.

A real pod of five servers with syncs of 500 ms, and proposals of both kinds for every epoch. These are one run each of 25 s, side by side on a busy machine:

| | Look-ups that were answered | Age of the table's epoch: least, median, most |
|---|---|---|
| e258ea16 | 14% | 2.0, 3.1 and 4.2 s |
| With both changes | 100% | 1.1, 1.7 and 2.3 s |

The two changes were not measured apart. A change of sets or a failover still takes a record, during which such a table says that it has stalled. So it does for good once a sync takes over 1.1 s: its group is then truly 2.4 s behind.

**Test.** `LateSeal.IsOneRecordOldOnSlowDisksThoughEveryEpochHasProposalsOfEachKind`, in which the epoch got 4 s old before. The promise check holds with seed 930032.

**Cost.** A field at the end of a seal. Old seals decide what they did. A write that follows a commit of 64 ms or more waits up to 3% of that, and at most 100 ms.
