# Levelling off at the ceiling

A quarter past its ceiling the pod missed most epochs, took shards from live primaries, and decided a third of what it could.
Its queues had limits, but of millions of entries, and a seal was seconds late long before one was met. It now refuses what it
cannot do on time. **It no longer collapses, but it still misses some epochs under a flood, and its ceiling is no higher.**

Figures are from 8-core AMD EPYC VMs with Debian 12, shared with other tenants, which ran 16 servers and the bench. Each is one run
of 6 to 10 s. Fresh pages are very slow there, so we filled the page cache before each run by reading a large sparse file.

```sh
tools/measure full-churn 1 -- --seconds 10 --set pod.servers=16 --set pod.shards=N --set load.moves_per_epoch=N
```

## The result

Runs of 50 epochs on the quietest machine; "after" is bda544a or one of the two commits of code that follow it. Rates are in millions a second. No run had a violation.

| Shards, all moved | Offered | Before (9f3d8f0): moves | Missed | Needless failovers | After: moves | Missed | Needless failovers |
|---|---|---|---|---|---|---|---|
| 600,000 | 3 | 3.00 | 0 | 0 | 2.96 | 0 | 0 |
| 800,000 | 4 | 3.96 | 0 | 0 | 3.68 | 0 | 0 |
| 1,000,000 | 5 | 1.48 | 38 | 30,520 | 3.56 | 0 | 0 |
| 1,200,000 | 6 | 0.26 | 50 | 52,219 | 3.55 | 0 | 0 |
| 1,400,000 | 7 | | | | 3.85 | **1** | 0 |
| 2,400,000 | 12 | | | | 2.56 | **1** | 0 |
| 2,800,000 | 14 | | | | 2.67 | **1** | 0 |
| 6,000,000 | 30 | | | | 1.78 | **7** | **23,671** |

More shards also make every seal and checkpoint dearer, whatever is refused. These floods keep the pod's size:

| Flood | Offered | Answered | Missed, of 50 | Needless failovers |
|---|---|---|---|---|
| 700,000 shards, 2 contenders; before | 7 | | 5 | 170 |
| The same, after | 7 | 5.9 | 0 | 0 |
| 4 contenders | 14 | 6.8 | 0 | 0 |
| 10 contenders | 35 | 5.8 | **3** | 0 |
| 250,000 shards, reads of the newest epoch; on a noisy machine, before | 50 | | 27 | 15,709 |
| The same, after | 50 | | **3** | **2,873** |

In calls of 64, the ceiling on that noisy machine was 0.73 million a second. At 2, 4 and 10 times that it decided 0.77, 0.71 and 0.20, and missed
0, 1 and **22** epochs. Before, it decided 0.06 at twice the ceiling. In the runs at ten times, the bench's clients took 2 to 3 of the 8 cores,
which no server can refuse them. The busiest machine of four missed 31 epochs of 40 at 16 million offered, where the quietest missed 2.

## How it works

A proposal costs little when it comes and most at its tick, so the length of no queue tells in time. Each leader has an
**allowance** of weight for each epoch: an entry weighs 1, and a query 16. After each tick it looks at how long its seals and
answers took, against two fifths of an epoch, and how late its beats were, against a quarter of the timeout. If either is over, the
allowance shrinks in proportion, by half at most. If both are under, it grows by a quarter of the slack. Reads have their own.

Beyond the allowance a leader answers "busy", and for how long. The refusal then moves outwards, to where it is cheaper: the server
refuses whole calls for those groups, and its trailer has the client refuse them unsent. A thread that has not caught up for a timeout refuses
too. Watches are never refused, and on gRPC's thread they pass the answers that wait.

An allowance starts at a guess from the cores, so a sudden jump in load is partly refused for an epoch or two: that is the 1% in the
first row. It never falls below what holds a call of 65,536, so a slow memory or a busy machine refuses nothing of an ordinary load.

## The steps

| Each on top of the last | Offered | Moves | Missed |
|---|---|---|---|
| An allowance set by late seals alone. A leader drops a repeat of a query that it holds, and a proposal is repeated an epoch later | 4 | 1.5 to 1.9 | 6 to 10 of 25 to 35 |
| Late beats count, growth is cautious, and disk and checker threads give way | 4 | 1.9, 2.0 | 3 and 1 of 40 |
| Busy clients are slower to leave their server (8f760f4) | 4 | 3.8 | 0 of 40 |
| A large group's history is read only between seals | 8; 16 | 3.4; 2.4 | 1; 3 of 40 |
| The goal is 0.4 of an epoch, not 0.5 (93e67e0) | 8; 16 | 3.2; 2.2 | 0; 1 of 40 |

On two noisier machines the last step took the misses at 8 million from 9 and 14 to 0 and 4.

**We blamed the wrong retries.** We expected the servers' repeated queries to be the loop. With those gone, leaders were done in 60 ms
and clients still waited 450. We looked for TCP timeouts, and found none. Then we printed the clients' moves: over a hundred in 8 s, with
no fault. A ping came late behind a megabyte of answers, an idle server answered first, and the client gave it every call in flight, which
made that one late. A client now allows 1 ms more for each 5,000 entries a second that it carries, up to 1.5 timeouts.

That has a price. With 166,000 moves an epoch and 9 of 16 processes dying, the worst settle time of four runs was 83 to 120 ms,
against 56, 58, 100 and 178 before. The worst failover was 213 to 231 ms against 211 to 223, and no epoch was missed either way.

**Reading one old epoch** replays a segment in every group, which is the work of several seals. We saw it because three machines missed the same
epochs with the same seed.

**The bench** could not make and check 30 million moves a second beside the pod, and sent them after their tick. It now skips a call that
its client would refuse, or that it is late for while that lasts, and counts it as unanswered and not on time. So these figures are of
clients that heed the trailer. We did not measure a flood from clients that ignore it; each of their calls is parsed before it is refused.

## What did not help

| Tried | Result |
|---|---|
| Letting beats pass the records that wait for a memory (a852f6b) | 0, 13, 0, 5, 32 and 21 ballots in six runs, against 0, 16, 0, 16, 10 and 22. Removed |
| A poller for each of the bench's clients | 0 and 1 missed against 0 and 2 on the quiet machine, and mostly worse on the others |

## The ceiling

Like for like it has not moved: about 4 million values a second on these 8 cores, or 2 million for each leader. We thought for a while
that it had tripled, but that was the page cache. Three small things are cheaper: a seal passes over a shard that stays in 1.6 ns
instead of 3.4, a request's frame is allocated once, and values decided at once lie in a B-tree. The goal takes that back, and more.

A leader's profile is flat, but for copying, at 14% or more, and waking others, at 5%. Each record goes out twice, once
into a buffer and then into the log, and the second copy leaves with the *next* seal. Sending that between seals, and sharing one copy among the
five memories, are the next things to try.
