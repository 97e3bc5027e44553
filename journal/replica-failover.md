# A failover of daemons on the replica library

## The problem

The bench's stand-in daemons keep no data, so their *writable* is only the moment at which a primary knows its set. A user wants to know when writes are acknowledged again, with fences, stamps and messages between real daemons.
The target is the timeout and 100 ms, when 25 of 48 servers go silent in a pod of 250,000 shards.

## The benchmark

```sh
make benchmarks
build/benchmarks/replica_failover --first-seed 101                  # min_copies = 1
build/benchmarks/replica_failover --first-seed 101 --min-copies 2
```

It starts a real pod and 48 daemons. Each has the library behind its C header, its shards in RAM, and TCP connections to the others. The pod has its usual local settings: shared-memory rings, no TLS, no synced disks, and a timeout of 56 ms.
Each daemon writes 64 bytes 2,000 times a second, to its nth shard with a chance in proportion to 1 / n. Then the processes and daemons of 25 servers get `SIGSTOP`, and their memories stay.
Every live daemon at once writes to all the shards that it holds, and later to each that it gains. Each answer must count every write that was answered before it began.

The time runs until the last shard with `min_copies` live homes has acknowledged such a write. That is 216,000 shards with `min_copies = 1`, and 117,000 with 2.

**It leaves out the clients' own way.** Each shard's client sits in its primary's daemon, so it needs no table of primaries and no hop. No write is synced to a disk.

## The figures

All ran on one idle AMD EPYC VM with 32 vCPUs, old and new in turn, with the seeds 101, 102 and 103. The host stole 0.01 to 0.36 s of CPU in the half second after each fault.

| The library | `min_copies = 1`, ms | Shards that waited for a record of their own | `min_copies = 2`, ms |
|---|---|---|---|
| As first written | 185, 169, 141 | 44,000 to 55,000 | 1,199, 1,220, 216 |
| It gives the pod its turn to excuse | 128, 124, 124 | 0 or 1 | 178, 162, 167 |

In the second row the daemons knew of all their new shards after 90 to 94 ms, so the library and the daemons' own work take about 33 ms of the 124.

A later turn compared the second row's library with one that also lets members catch up, and puts off the drops that help no call. The host stole 1 to 19 s in each half second, and 3 of the 18 runs did not end within their 20 s, so **it shows no time that can be trusted.**
The newer library took 177, 418 and 226 ms with `min_copies = 1`, 164 and 370 with 2, and 421 and 283 with `--production`. The older took 731 and 294; 1,404, 2,255 and 260; and 889, 279 and 377.
In no run of the newer did a shard wait for a record of its own. In the older, the 1 and 70 shards that did so with `min_copies = 2` were the ones that took over a second. Why two records and a fill took that long was not found.

The library that also holds reads of lone writes ran on the new seeds 921 to 923, with no older one in turn. Every run met the target of 156 ms, and no shard waited for a record of its own.

| `min_copies` | ms | Stolen in the half second, s |
|---|---|---|
| 1 | 140, 145, 134 | 0.25, 0.03, 0.08 |
| 2 | 143, 146, 126 | 0.27, 0.11, 0.05 |

With one copy that is 10 to 20 ms more than the second row above. We have not found out whether the library, the pod or the host is the cause.

## The bottleneck

The first guess was members that differ, since those cost two records and a fill. But at 96,000 writes a second, only a handful of shards have a write that has reached one copy and not the other.

The real cost was a race. `DEAD` comes just before the excusals that follow from it, and every shard with a write in flight had been waiting for that server for longer than two ticks. So each at once asked to drop it.
The excusal then voided those requests, but the pod had to read and refuse them while it was still telling daemons of their shards.

A primary now asks for no change for a quarter of its patience after a member's death, if the pod is likely to excuse that member. `tenure_out_of_sync` has the same rule. If the pod does not excuse it after all, writes wait those 125 ms.

With `min_copies = 2`, 100,000 shards are left with one live copy. The pod does not excuse there, so their primaries ask, and those records got in the way of the shards that could take writes. Such a change helps only reads, so it now waits too, unless a read is open.
