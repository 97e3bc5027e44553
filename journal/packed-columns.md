# Packed columns

## The problem

A takeover decoded a varint at a time: 71 ms for 5.2 million shards, before any replay. History took 156 kB an epoch in `steady` and 14.2 MB in `full-churn`, and was to halve.
The plan was flat checkpoints, with the columns as they lie in RAM, and a separate dense form for seals.

Unless a figure says otherwise, it is from a 32-core Xeon VM at a load average of 40 to 150. Bytes are exact. CPU times varied by up to a factor of two between runs, and wall times mean nothing.
`benchmarks/table_speed SHARDS MOVES` gives the CPU times. *New* is a table that no client has moved, and *aged* one in which nearly every shard has a random tag.

## Flat or packed

| 5 million shards, all groups | Checkpoints | To load, CPU ms |
|---|---|---|
| Varints, from a separate review on another machine | about 25 MB | 71 |
| Flat, from that review's prototype | 50 MB | 13 into touched pages |
| Packed, new | 3.9 MB | 29 to 55 into fresh small pages, and 18.5 into huge ones |
| Packed, aged | 30.9 MB | 41 to 66, and 29.5 |

Flat was not built into the product. Its bytes must also cross a link and be checksummed, and each checkpoint stays in history five times. One coding, `ownership/packed.h`, serves seals, rows and
chosen candidates: frame of reference in blocks of 256, with a list of exceptions where a block is mostly one number. `Excerpt`, which read a few shards of an old epoch by skipping varints, is gone.

## History

| All copies, an epoch, one run each | Before | Tags that count up | Opaque tags | Target |
|---|---|---|---|---|
| `steady` | 156 kB | 62 kB | **95 kB** | 80 |
| `full-churn` | 14.2 MB | 4.6 MB | 6.87 MB | 7 |

The bench now scatters its tags, so it reports the opaque figure. **`steady` misses its target.** Its seals alone are 81 kB, of which the tags are 50. Checkpoints are the other 14.
[seal-codings.py](alternatives/seal-codings.py) counts two other codings, and the floor:

| Seals alone | kB an epoch | Why not |
|---|---|---|
| zstd -19 over planes of bytes | 85.3 | Larger: a seal has only 52 moves |
| Elias-Fano indexes, and each primary as its rank among the candidates | 70.8 | With checkpoints it is still 80 to 85. Every replayed move would need a draw of 27 ns, which doubles a replay |
| Entropy, with 18 bytes of head | 69.4 | |

## How often to write a checkpoint

With changes of *r* times a checkpoint's size between two, history is 1 + 1/*r* times the seals, and a takeover replays *r*/2 times that size on average. A replayed move takes 20 to 25 ns.
These are calculated from that, for aged tables:

| *r* | `steady`, kB | `full-churn`, MB | Mean replay of 250,000 shards, ms | Of 5 million |
|---|---|---|---|---|
| 1 | 162 | 12.0 | 3 | **55** |
| 2, as before | 122 | 9.0 | 6 | 110 |
| 8 | **91** | **6.8** | **22** | 440 |
| 32 | 84 | 6.2 | 88 | |

So *r* is 8 while a cell's checkpoints come to 256 KiB, and falls to 1 as they grow. It varies by a quarter from one segment to the next, so that a pod's tails are never all long at once.
The price is real: the last process of an aged pod of 250,000 shards replays some 16 ms more than it would at 2. No scenario runs long enough to show that.

A view of 20 bytes may move every shard, so the rule counts work and not bytes. A mass failover earns a checkpoint as soon as the moment is calm.

## Fresh memory

To write 64 MB takes 40 to 44 ms in fresh small pages, 13 to 18 in fresh huge pages, 39 with `MAP_POPULATE`, and 8 to 12 in touched pages. A touched reserve would cost every process as much RAM as the
last one needs. So a process's heap grows by huge pages once it is past 11 MiB, so a small heap pays nothing. The gain in a whole pod was not timed by itself.

A takeover keeps the moves of only its last 32 epochs, which spares 10 bytes of fresh memory a move. Its gain in time was within the noise. A shard's moves are linked only when an old epoch is first looked up.

## A calm epoch

A status takes each server's count from the table. Failback looks at one slice of a large group in an epoch, and searches for shards to even out only as far as it must.
A checkpoint is still one step, of 4 to 12 ns a row, and so is `tenure rebalance`'s plan. That is about 1 ms and a few ms at 100,000 shards to a group, and ten times that at the limit.

## What is still missed

On the idle machine, at 55904844, which has views and not yet the pulse thread, three seeds each:

| | e640ff7f | 55904844 | Target |
|---|---|---|---|
| `lone-survivor` with 5 million shards, worst failover in ms | 891, 983, 911 | 474, 583, 563 | 120 |
| `dense`, median settle time in ms | 31 to 43 | 17 | 10 |

**`flood` was never run on an idle machine, and collapsed in every run on the busy one,** before this work and after it, with no wrong answer. Leaders whose beats were late were deposed, 40 to 200 times
in a run, and each successor was sent all open proposals again. With the epoch stretched to 1 s the old code carried 2 million values in each, and its worst item was the router's pass over open queries, which is gone.
The largest items in a leader's profile now are copies of records, decoding proposals' varints, and listing old epochs for watchers that are behind.

Every leader begins with a quota that is meant for a lone survivor, so a sudden flood is let in whole. [shared-first-quota.patch](alternatives/shared-first-quota.patch), on fda44f2d, shares that quota out by the
groups that each leads. In one pair of runs on 8 busy cores it put the collapse off by a second, and 25 epochs of 30 were missed in place of 30. It would also refuse bursts that an idle pod takes today, so it was left.

## Wrong guesses

- That decoding was most of a load. Page faults were over a third.
- That `std::ranges::copy` of a `string_view` is a `memcpy`. With GCC 12 it went a byte at a time, and cost several times as much as the unpacking.
- That a checkpoint's effort could be counted in rows. Values decided ahead were left out, and `ValuesAhead.*` caught steps of twice the limit.
