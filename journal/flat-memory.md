# Why a calm pod's RAM kept rising

Thirty minutes of `steady` ended with the pod's RAM still rising by 1 MiB a minute, and one total could not tell that from a leak.
`tools/soak` now sorts every mapping of every program by kind. All figures are from 8-core AMD EPYC VMs with Debian 12, shared
with other tenants, one run each.

```sh
tools/soak --seconds 1800 --out build/soak
```

## What grew

It was no leak, but three things.

- **The data, for about six minutes.** A shard that has never moved takes 2 bytes in a checkpoint, and one with a tag 6. Under
  a skewed load the last shards are touched late. A segment is three checkpoints long, and every buffer and cache follows it.
- **Freed memory that was never given back.** We had told glibc to keep 64 MiB, so that an epoch need not fault in what the last one
  freed. So each heap stayed at its worst moment, and chance kept finding worse ones. After a few minutes `malloc_stats` showed 0.7 MB
  in use of 2.3 in a memory host, and 11.7 of 18.7 in a leader.
- **Leaders that had been.** The step of 95 MiB in the left panel is a stall of the VM, in which 64 ballots were taken. A leader
  needs 16 MiB and a follower 2, and one that was deposed kept its 16. In time all 48 would have.

## The cure

| Allocator | Minutes | MiB at the end | Rise in the second half, MiB a minute |
|---|---|---|---|
| glibc, keeping 64 MiB (9f3d8f0) | 30 | 539 | 1.16 |
| jemalloc, one arena | 10 | 416 | 1.30, while the data still grew |
| jemalloc, two arenas, and no thread cache for blocks over 1 KiB | 30 | **402** | **0.30** |

jemalloc gives back, by degrees, what has lain unused for 10 s. In another run with it a stall took the processes from 151 MiB to
274, and a minute later they had 173. The small thread cache is what makes the memory hosts 130 MiB and not 150. `full-churn` on 16
servers was as fast as before: a median settle time of 23.1 and 21.1 ms against 22.4 and 22.6. It took 15% more RAM.

That last run of 30 minutes had no violation, no missed epoch, no ballot and no needless failover.

We did not build the other cure, `malloc_trim` on a timer. It gives back everything at once under the heap's lock, which after a flood
is hundreds of megabytes, and a process that is silent for 56 ms loses its shards.

## Is 0.3 MiB a minute flat?

It is 3 KiB a minute for each program, in a sum that swings by 10 MiB. To see further we ran the clock ten times as fast, with a
third of the pod:

```sh
tools/soak --seconds 1500 -- --set pod.epoch_ms=20 --set pod.servers=16 --set pod.shards=83000 \
  --set load.moves_per_epoch=830 --set load.reads_per_second=30000 --set pod.timeout_ms=100
```

That is 75,000 epochs, or over four hours' worth. It stops rising:

| Mean MiB in each sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Processes | 52.6 | 54.1 | 54.8 | 55.5 | 55.6 | 55.6 |
| Memory hosts | 47.2 | 48.7 | 49.3 | 48.5 | 49.2 | 49.2 |

There was no violation and no needless failover, and 116 of those short epochs were missed.

Rings still keep every page that they have touched. That is at most 520 KiB for each link, and a stall added 11 to 22 MiB for good.
