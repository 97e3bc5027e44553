# The cost of a replay

## The problem

Six bugs had one cause. A record of a few bytes passed over every row of its group, and nothing counted that:
[creations](bugs/created-shards-stop-every-takeover.md), [reads of them](bugs/one-old-read-after-creations-stalls-every-leader.md), [a flapping copy](bugs/flapping-copy-stops-the-next-takeover.md),
[moves by sets](bugs/moving-shards-by-their-sets-stops-the-next-takeover.md) and [a restarting daemon](bugs/restarting-daemon-swells-the-leader-and-stalls-takeovers.md).
In the sixth, [a shard without a primary](bugs/one-shard-without-a-primary-fills-the-disks.md), the pass was counted, and the checkpoints that it earned filled the disks.

## The options

| Option | Why not, or what it gave |
|---|---|
| Count each pass as work | Stored segments stay as dear as they are. And it turns each of the five bugs into the sixth |
| Only end slices by time | No duel, but a takeover of seconds. It is kept as the net under the next mistake |
| Remove the passes | Chosen |

So a record costs what it changes. What still passes over the rows is a view, an eviction of format 3, and the first OutOfSync to name a server. The table counts those itself (`take_rows_visited`).
The first eight passes of the index of copies are not counted, since a checkpoint drops the index: counting them would make each checkpoint earn the next.

A slice of a takeover or of an old read ends after 5 ms. For that the `Node` is given a stopwatch, which is the only clock that the protocol reads during a step. In the simulator it stands still, so seeds replay as before.

## How it is held

**`ReplayCost`** has stories for each kind of record, and does not compile if a kind has none. It runs each in groups of 4,096 and 131,072 shards, and counts the compiler's basic blocks and the bytes that are filled or copied.
So it does not rest on the table's own count. Against the code before the fix, 16 stories failed. Five of their passes were in no report:

- Two hops of one record cost all the rows between them.
- Each seal went through every tenure that waits for a restarted server.
- Each seal went through every number that a deletion has barred.
- Each ended doubt looked for the next from the first row on.
- An eviction of format 3 was not counted.

**`StoredMeaning`** folds random logs of all 19 kinds, with holes, losses and checkpoints, into one digest, which was taken from the code before the fix.
A longer run of it, with 12,000 logs of 400 records, also compared the bytes of the checkpoints between the old code and the new. All were equal.

## The other leads of those tests

| Lead | Outcome |
|---|---|
| `is_withheld` reads beyond the rows | [Mended before](bugs/proposal-for-a-shard-that-is-being-added-crashes-a-restored-leader.md) |
| A search beyond a hole recurses, and says nothing of silent memories | [Mended before](bugs/process-crashes-if-a-host-dies-while-a-hole-is-searched.md) |
| A hand-over leaves a mark on an ended tenure | It still cannot arise: `HandOvers::has_open_instance` leaves out every marked row. Erasing the mark anyway would change what such a record means, so it stays |
| Old reads fail late in an epoch of over 20 s | [Mended with its sibling](bugs/old-epochs-of-large-groups-are-never-read.md) |
| Lagging watches restart a reader's replay | True, and mended. `HistoryReaderTest` holds it |
| Ended doubts and ended tenures are not counted | True, and mended, as above |
| A page of tenures has no bound | [True, and mended](bugs/page-of-tenures-has-no-bound.md) |
| A lone survivor may run out of RAM | Not at the size that was feared. The last of eight processes told its daemon of 5 million shards, with a peak of 1.3 GB under the unit's 2 GB. That is 260 bytes a shard, so near 8 million the limit must be raised, as the guide now says |
