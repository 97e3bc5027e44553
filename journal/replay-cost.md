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

## An aged pod

`tests/aged/real-pod build/bin 180000` ran six servers with 250,000 shards and an epoch of 10 ms, on a crowded machine. One process was dead, so a shard of each group had no primary.
There were 87,800 creations, nearly as many deletions, 85,261 moves by sets, 87,399 flaps of a copy and 79,373 runs of a daemon. No group lost its leader meanwhile.

| Epochs, in thousands | 19 | 37 | 55 | 73 | 91 | 109 | 127 | 145 | 163 | 181 |
|---|---|---|---|---|---|---|---|---|---|---|
| The largest process, in MB | 73 | 76 | 77 | 82 | 87 | 90 | 96 | 102 | 104 | 104 |
| A memory's growth, in bytes an epoch | 258 | 356 | 343 | 343 | 401 | 447 | 381 | 498 | 608 | 530 |

Five takeovers took 14 to 41 ms when the pod was new, and 53 to 123 ms afterwards. All of 300 reads of old epochs were right, with a median of 0.47 s and at worst 1.2 s. With so short an epoch each first gives way for 300 ms.

**Neither figure is flat over the whole run.** In a first run of 40,000 epochs the RAM was, at 67 to 72 MB, and the growth varied from 270 to 510 bytes. A run of 450,000 epochs, with 147,000 of each change, ended at 131 MB and 732 bytes, and took over in 73 to 133 ms.

**What grows is the leader's tables, and they have a bound.** In that run the processes that neither led nor had a daemon stayed at about 20 MB. A table gains a set for each shard, 16,384 remembered ids, and then a filter of forgotten ones.
That filter holds only the words in use, and has all 262,144 only after about 600,000 deletions in one group. At this load that would take 30 hours. So `AgedTable` drives one table there and as far again:
its heap stays at 6.2 MB, and its checkpoint ends at 2.9 MB. A leader keeps up to three earlier tables beside it. A checkpoint is earned only by changes or work of at least three quarters of its size, so checkpoints add a bounded share to the disks.

**A real pod's RAM levels off there too.** `tests/aged/real-pod build/bin 200000 500 --groups-per-cell 1` made 2.5 million creations and as many deletions in one group at 6b0a3bfc, which is four times that bound.

| Creations, in thousands | 231 | 450 | 700 | 892 | 1,046 | 1,261 | 1,520 | 1,810 | 2,169 | 2,503 |
|---|---|---|---|---|---|---|---|---|---|---|
| The largest process, in MB | 100 | 118 | 123 | 108 | 108 | 114 | 133 | 123 | 121 | 130 |
| A memory's growth, in bytes an epoch | 1,254 | 1,326 | 1,281 | 1,426 | 1,772 | 1,493 | 1,382 | 1,636 | 1,935 | 1,920 |

The load ran faster towards the end. For each creation the growth was 108 bytes in the first tenth and 115 in the last. Takeovers then took 45 to 131 ms.
None of 300 old reads differed. One was [`UNAVAILABLE` after 1.5 s](bugs/old-read-is-given-up-during-its-replay.md).

In another run the script's daemon reported no takeovers, and the growth reached 927 bytes. Its OutOfSync then passes over ever more copies that it must skip, which count as work.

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
