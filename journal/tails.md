# The slowest reads, and half a microsecond of a commit

`steady` asks for a p99 read of 5 ms. Runs of 15 s had 3.9, one of 330 s had 5.8, and one of 30 minutes on 8 cores 7.9. So
something grew with time. We suspected checkpoints, the scrub and the scribe. It was none of those.

## Which reads are slow

Temporary timers recorded every read, seal and long step of a run of 360 s, on an otherwise idle 32-vCPU AMD EPYC VM with Debian 12.

| Reads, ms | Median | p90 | p99 |
|---|---|---|---|
| Of the newest epoch | 1.7 | 2.2 | 3.3 |
| Of an old epoch | 4.2 | 5.7 | 7.1 |

One read in ten is of an old epoch, so **the p99 of all reads is the p90 of the old ones.** Their 64 shards lie in some 35 groups. Each of those
fetched the segment of that epoch, up to 90 kB, and built its whole table, to look at one or two shards. A leader does that for six groups in a row.

Short runs hid it twice over. A leader keeps the tables of three segments, which at first is all of history. And segments grow for some minutes,
as shards get their first tags ([flat-memory.md](flat-memory.md)).

The same work made the slowest seals. Of the 12 worst epochs in 1,799, seven had an old read under way at their tick or just after, as by chance fewer than one
in ten would.

## What we tried

Runs differ by more than most changes do, so one pod switched between five ways every 2 s. It kept one earlier table and not three, as a long
run in effect does. Each row is 60 s from the last 300, or 9,375 reads and 300 epochs. The switches were temporary, and are not in the history.

| ms | p99 read | Old reads: median, p90 | p99 settle | Worst settle |
|---|---|---|---|---|
| Before | 5.7 | 4.2, 5.7 | 5.0 | 6.5 |
| **Excerpts** (06dea5a) | **3.6** | **2.4, 3.3** | 4.5 | 4.9 |
| Excerpts, and short time slices | 3.8 | 2.5, 3.4 | 4.7 | 5.0 |
| Excerpts, and staggered beats | 3.5 | 2.4, 3.2 | 4.6 | 5.8 |
| All three | 3.9 | 2.5, 3.5 | 4.5 | 5.1 |

**Excerpts.** A lone read of a few shards now picks them out of the segment. It skips the checkpoint's other values eight bytes at a time, stops at its epoch,
and replays what is left on a table of just those shards, so that what a record means is still said in one place. For a segment of 89 kB in a warm cache that
takes 33 µs against 138. A watch, a large read, a queue of reads, or the fifth read in a row of one segment still gets the whole table, which
pays for itself after four. No message, wake-up or byte of history is added.

**Short time slices, and staggered beats.** On a 32-core Intel Xeon 2.6 GHz VM with 19 cores idle, a trace of the scheduler showed a third of the pod's wake-ups waiting behind
another of its threads. Behind a process the p99 wait was 1.2 ms, against 0.2 on an idle core. All 48 processes beat at one moment, so we
blamed that crowd. We let leaders, hosts and gRPC's threads ask for slices of 100 µs, so that they would go first; and we spread the cells' beats over the period, but
for the one before the tick. Neither did anything that we can tell from noise, and both were dropped.

We did not try more checkpoints, which would make segments a third shorter and history a third longer.

## The result

Commit 01cd9af on the idle AMD VM, with no timers and every answer checked. No run had a violation, a missed epoch or a needless failover, and every read was answered.

| `tools/measure steady 101 102 103 104 105`, 60 s each | Target | Seeds 101 to 105 |
|---|---|---|
| p99 read, ms | ≤ 5 | 3.5, 3.3, 2.9, 2.9, 2.9 |
| p99 settle time, ms | ≤ 10 | 4.4, 4.4, 3.7, 4.4, 4.3 |
| Worst settle time, ms | | 5.4, 6.0, 5.0, 7.5, 5.1 |
| Cores | ≤ 4 | 2.0, 2.1, 2.0, 1.8, 2.0 |

One run of 420 s (`tools/measure steady 106 -- --seconds 420`) had a p99 read of **3.6 ms**, a p99 settle time of 4.4 and a worst of 7.0, on 2.1 cores.

The p99 settle time of 10.4 ms that we once reported was the worst epoch of a run of 75. We did not see its like again on an idle machine, and do not know its cause.

Elsewhere, in one run each with seed 101, `majority-dies` failed over in 212.0 ms with a worst settle time of 72.6, and `full-churn` had a p99 settle time of 27.7 ms in 10 s.
Earlier runs had 210 to 214, 60 to 65, and up to 32.4.

What is left is flat. A read of the newest epoch wakes about ten threads one after another, from the bench's to a memory host's and back, and each runs for 50 to 200 µs. After some
eight hours a group has more indexes than a leader keeps, and old reads will then often need two more round trips. We have not run that long.

## One decision

`one-decision` asks for a memory operation in 3 µs and a commit in 5. The figures here are from the Xeon VM, with other work paused. These are medians from one
run, in µs from the first post:

| The host has the first request | Has applied it | Its reply is back | And is delivered | The third is delivered | The votes are counted |
|---|---|---|---|---|---|
| 0.5 | 1.5 | 2.4 | 3.0 | 3.9 | 5.2 |

The five posts take a microsecond, so the replies come as far apart. A step that began with the first found no majority, and kept the others waiting until it
was through. Runs differ by up to 2 µs, we think by where their threads land, so here too one pod switched between the ways, every 40 ms. No clock was moved.

| Gain in µs, least and most of the runs | Runs | Commit | Memory operation | |
|---|---|---|---|---|
| A step waits up to 2 µs for a majority of replies, if it may spin (c2c938d) | 6 | 0.33 to 0.69 | 0.18 to 0.44 | Kept |
| On top of that, completed operations are freed after the count (9eeaf60) | 6 | 0.15 to 0.36 | 0.01 to 0.07 | Kept |
| Or it stops at the majority, and leaves the other replies to the next step | 6 | 0.21 to 0.38 | −0.92 to −0.62 | Dropped |
| It waits for all five replies instead | 3 | −0.61 to −0.14 | 0.38 to 0.47 | Dropped |
| No system call in the first 10 µs of a spin | 3 | −0.07 to 0.07 | −0.07 to 0.02 | Dropped |
| The next lines of the witness and of the ring are prefetched | 3 | 0.01 to 0.18 | 0.05 to 0.20 | Dropped |

In those six runs the two that were kept took the commit from 5.3–7.0 µs to 4.5–6.5, and the operation from 3.5–4.9 to 3.1–4.7. A pod that does not spin, such as one of 48
servers on 32 cores, never waits.

**Both aims are still missed.** Five seeds of 01cd9af on the AMD VM had commits of 5.3, 4.9, 5.6, 6.5 and 6.8 µs, and operations of 3.9, 3.6, 4.3, 4.7 and 4.8
(`tools/measure one-decision 101 102 103 104 105`). No reply was back in much under 2.4 µs, of which the host takes one, and the spread between runs is
larger than all that we saved.
