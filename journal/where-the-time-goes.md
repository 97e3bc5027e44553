# Where the time of a write stall goes

The main job is the time from a fault until every shard is writable. This is the table before any
work on it for 0.6.0: the pod is that of 0.5.0, and the bench that of 57c6ab61. [The table after excusing](excusing.md#where-the-time-goes-now) follows it.

Both workloads are rows of `tools/targets.toml`, at full size: 48 servers with stand-in daemons on one
virtual machine of 32 cores, with a timeout of 56 ms and a beat of 10. A run has three faults in 13 s.

```sh
tools/measure production 6580 --stalls -- --seconds 13 --set load.keep_sets=true --set load.server_watchers=false
tools/measure dense 6580 --stalls -- --seconds 13 --set load.keep_sets=true --set load.server_watchers=false \
  --set pod.shards=7200000 --set pod.keepalive=true --set fault.0.pick=random:1
```

**The table rests on one run of each.** Of three, only that one had a calm host. The others are
[below](#the-runs-that-the-host-starved). Times are milliseconds after the fault, in the run's slowest fault.

| | `production-writable` | `dense-writable` |
|---|---|---|
| Victims | 25 processes go silent | 1 process goes silent |
| Shards blocked, and those that needed a new primary | 193,082 and 114,134 | 450,830 and 154,772 |
| Shards skipped, since no copy was alive | Up to 32,983, which stalled for up to 2,175 | None |
| **Until writable** | **474**. The other faults took 273 and 457 | **358**. The others took 317 and 341 |
| **The limit** | **About 60** | **About 65** |
| Daemons had heard of every death: half, 90%, the last | 83, 88, 94 | 52, 54, 64 |
| Daemons had their last gain | 132, 140, 175 | 285, 311, 312 |
| Daemons were writable | 427, 461, 474 | 353, 355, 358 |
| The long tail, from 90% to the last daemon | 13 | 3 |
| A shard was gained: the typical one, and the slowest 1% | 114, 140 | 190, 308 |
| A shard was writable | 250, 432 | 187, 345 |
| The last daemon, and its shards beside the mean | Server 26: 6,270 beside 8,395 | Server 35: 11,327 beside 10,734 |
| *Until 90% of the daemons, in core-ms:* all that 32 cores had | 14,752 | 11,360 |
| Processes computed, and waited for a core | 5,621, 3,878 | 4,318, 4,885 |
| Memory hosts | 1,996, 3,449 | 326, 840 |
| Stand-in daemons | 1,022, 1,014 | 1,118, 1,844 |
| The bench | 589, 337 | 1,373, 1,018 |
| Stolen by the host | 10 | 473 |
| Idle | 37% | 33% |
| A record's commit, over the whole run: median, 99% | 9.0, 27 | 3.5, 40 |
| From the return until the sets were full | 828 to 866 | 874 to 1,301 |
| The longest stall of any shard that was not skipped | 474 | **913** |
| Missed epochs | 0 | 13 of 65 |

"Computed" includes sending, which on one machine is the kernel's work on the sender's core. We did not
measure sending or time on disk apart. `production` syncs every record to one shared disk, and `dense` syncs none.

## The limit

It is counted, and not measured. A silent death can be known no sooner than the timeout after the
victim's last beat, which is 46 to 56 ms after the fault. The rest is one record and one pass.

| Step | `production-writable` | `dense-writable` |
|---|---|---|
| The verdict, at worst | 56 | 56 |
| One record in every group, side by side: two syncs of about 0.3 ms, or none | 1 | 0.2 |
| A leader's pass over its fixed-width rows, which a trial took 1 to 3 ms a million rows for, and listing the gains | 1 | 5 |
| Sending to the processes, and on to the daemons | 1 | 1 |
| An event for each blocked shard, at an assumed 200 ns, on 32 cores | 1.2 | 2.8 |
| Sum | 60 | 65 |

## What the table says

- **There is no long tail.** The last daemon ends within 3% of the 90%, and has hardly more shards than the mean, or fewer. All are slow together.
- **In `production` the daemons mostly wait for each other's records.** Gains have arrived by 140 ms. The next 320 ms go to taking the dead
  out of the sets, in rounds of synced records. That calls for other coordination: the view should do it.
- **In `dense` the machine is busy.** Every daemon has heard by 64 ms, and yet the gains take until 312. The processes spend 10 µs for each blocked shard, which calls for less work for each.
- **The return is worse than the fault in `dense`.** Some shard stalled for 913 ms outside what `writable_ms` times. We did not trace it. Our guess is that seals come late while sets grow, and a client's move stalls its shard from the old primary's loss until the new one's gain.
- **The laboratory takes a share:** 17% of the CPU in `production`, and 35% in `dense`. A profile of the stand-ins put 35% of their time in the handling of an event's set, where one look-up misses the cache.
  They now fetch the entries of 16 events together. That came after this table.

## The runs that the host starved

| Commit | Stolen, s | `production-writable`, each fault | Stolen, s | `dense-writable`, each fault |
|---|---|---|---|---|
| 0880c872 | 72 | 757, 1,033, 1,115 | 68 | 365, 738, 509 |
| 57c6ab61 | 308 | 1,843, 2,162, 2,716 | 592 | No report in 80 s |
| 0880c872 | 164 | 570, 550, 1,827 | 866 | No report in 80 s |
| 57c6ab61 | 148 | 341, 1,686, 1,904 | 397 | 596, 414, 464, with 163 violations |
| 0880c872 | 248 | 1,284, 1,956, 1,980 | 1.3 | 336, 365, 372 |
| 57c6ab61 | 0.6 | 273, 457, 474 | 16 | 317, 358, 341 |

The line of the run with violations did not name their rule, which it now does. A shard of that pod stalled for 14 s, so *progress* is the likely one, but we do not know.

The starved runs show why `writable_ms` needed company. In the fourth, its 1,904 ms was merely when the fault had been undone: 38,448 shards still waited, and one stalled for 3.8 s.
It also skipped 111,494 shards, and 79,279 of those only because their sets had not grown again.
