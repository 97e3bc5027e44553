# An instrument that can be trusted

Every figure of this project comes from `tenure bench`, so its mistakes would be ours. It has to see
every answer, add nothing to the times that it takes, and never turn a failure into a good number.
All figures here are from a 32-core Intel Xeon 2.6 GHz VM with Debian 12 that was busy with other
work, one run each.

## One order, and time taken before checking

Client threads append events to one queue, and read the clock under its lock. Checkers and meters
read that order afterwards, on threads of their own, each for a share of the groups.

- A checker that is behind delays nobody. In the runs below it was up to 684 ms behind.
- Linearizability needs no search and no timestamps for each instance. When a read's *sending* passes
  in the order, the checker notes what clients had been told by then. The answer may not fall below that.
- A fault is an event too, recorded before its first signal. An outage, which the checker holds against
  the pod, is the other way round: recorded once the kernel reports the hosts stopped, and ended before
  they are woken. Each error is in the direction that cannot flatter and cannot accuse.

A search for a linearization, as general checkers do, was not built: instances are written once, so
the rule above is complete, and it runs at millions a second.

## What never finishes

The easy way to lie is to measure only what completes. An epoch, a failover or a repair that is still
open at the end is given all the time until then, and a call that fails counts with its time. Which
shards are left out is computed from the faults alone, with a model in which a group refills a memory
in no time. A real pod is slower than that, so the model can only blame it too much.

We had missed one such lie. The first load fell 3.3 s behind at 10 million moves a second, so the pod got
almost no timely moves, and the report said "no missed epoch". It now says when the bench did not keep up.

## What the bench itself can take

`build/benchmarks/bench_capacity` (last in d925a2c) runs a load against a plain table in the same program.

```sh
bench_capacity scenarios/full-churn.toml seconds=8 pod.shards=2000000 load.moves_per_epoch=2000000
```

| Version | Load behind by | Checker behind by | Cores, with the table | Memory |
|---|---|---|---|---|
| First (2c8f05b) | 3,342 ms | | | |
| Prefetching each shard's candidates (986aa1c) | 4,425 ms | | | |
| Candidates laid out in the order of the walk (a92ae2d) | 7 ms | 684 ms | 8.6 | 5,716 MB |
| Lists instead of a hash table for open epochs (944eecf) | 17 ms | 187 ms | 5.2 | 639 MB |

The load's time went to one cache miss for each move. We guessed that a prefetch would hide it, and it did
not. The checker's went to a hash table of 2 million open instances. It now only lists proposals and
answers, and holds them against the group's dense table when a watch brings the seal. The last row also has
a faster table, which had been holding calls in memory, so not all of the last column is the checker's gain.
It checked 162 million answers in 8 s.

History is kept as each epoch's changes and a snapshot every 64 epochs, in a nameless mapped file whose
old pages are given back. The 9,000 epochs of a 30-minute `steady`, played at speed
(`scenarios/steady.toml seconds=36 pod.epoch_ms=4`), took 108 MB for 22 million moves. The 5.2 million shards of
`thousand`, without its faults, took 484 MB and 0.3 cores.

## The clients were the bottleneck

With 8 clients that call and 4 that watch, `stale-and-torn` without any fault missed every epoch.
Part of that was the pod's: a late proposal cost a replay of history. With that mended it still
collapsed, and the profile showed the bench's threads waiting on each other inside gRPC.

| Clients | `stale-and-torn`, no faults: missed | `full-churn`: missed, bench's cores | `majority-dies`: worst failover |
|---|---|---|---|
| 8 callers | 30 of 30 | 25 of 25, 8.5 | 200 ms, and 8 of 40 missed |
| 8, `GRPC_POLL_STRATEGY=poll` (e17e6de) | 1 of 30 | 0, 2.0 | **1,610 ms** |
| 3 callers (c71fe33) | 0 of 25 | 0, 1.3 | 199 ms |
| 8, Abseil's deadlock detector off | 0 of 25 | 0, 1.4 | |

The first guess was gRPC's single poller. A poller for each client did end the collapse, and we committed it
before trying a fault. It broke failover, since nothing then drove the handshakes of a client's standby
connections; the library has since been mended. The true cause was that Debian builds Abseil with its
deadlock detector on, which takes one global lock under every mutex of gRPC. The bench turns it off, and
uses 3 callers, or one for each 400,000 entries a second.

## Choices that the definitions leave open

- *Which clients' knowledge counts?* Only the watch's. A proposer may hear of its shards a moment sooner, so
  this errs late. The watch is shared among one client for each 65,536 shards, up to 8, and an epoch
  settles with the slowest of them. More watchers mean more chances that one must fail over.
- *"No fault had touched."* Read as "ever", nearly every server of `majority-dies` would be excused after a few
  faults. A fault excuses only while it lasts, and for a second and an epoch more.
- *Promise 2 at the end.* The pod is killed, not stopped, while clients still listen. A clean stop would let it
  bring lagging memories up to date, and hide a report that was made too early.
