# From a verdict to a write

## The problem

After [excusing](excusing.md), `production-writable` stalled for about 125 ms and `dense-writable` for 150 to 270, against a target of 100 and a limit of 60 and 65.
That entry guessed that `production` waited for dials, and could not say why a full dense run was worse than a short one.

We traced each process's suspicions, takeovers, verdicts, records, pages and events, and profiled the same faults. All runs had 48 servers on one virtual machine of 32 cores, with a timeout of 56 ms.
The trace writes a line for each event, so a traced run is a little slower than a plain one. Times are milliseconds after the fault.

| | `production-writable` | `dense-writable` |
|---|---|---|
| New leaders began their takeovers | 22 to 34 | 25 to 34, if the victim led |
| The last group had a leader | 63 in the first fault, and **85 to 112** in the later ones | **158 to 195** |
| The views were applied | 4 to 10 ms after they were written | 20 ms after |
| Their pages were written | Within about 10 | 16 more |
| The daemons had them all | 10 to 40 more | 40 more, with every core busy |

So there were three causes:

1. **A takeover was slow,** and in `production` slower after each return. Dials played no part. In `dense`, only the faults that hit a leader were slow. That is one victim in eight, so a short run seldom met one.
2. **A leader read every shard of a group to excuse one server,** and then missed the cache for each set that it listed.
3. **Processes and stand-ins missed the cache for every event,** though both seemed to fetch their entries ahead.

## What each change gained

Each figure is from one traced or profiled run of three to five faults, so only large differences count. The hosts of some runs stole so much CPU that those runs are left out.

| Change | Measured | Before | After |
|---|---|---|---|
| A set is one row of 32 bytes, bitmaps find a server's rows, and the listing fetches 32 rows at a time | A dense leader applies and lists its eight views | 20 + 16 ms | 15 + 12 ms |
| A changed set counts by its cost towards a checkpoint, and homes made it cheaper to apply | The last group of `production` has a leader, in later faults | 85 to 112 | 46 to 75 |
| The heap that a takeover needs stays in RAM | Page faults' share of the leaders' CPU in `production` | About 15% | 2% |
| | The stall, in five faults with and without it | 105 to 142 | 103 to 148 |
| A tenure is looked up once, and really fetched ahead | Not timed by itself | | |
| The logs of a cell are replayed side by side | The last dense group has a leader, in the same fault | 165 | 175 and 95 |
| After an excusal, a group's daemons do not wait for the leader's other groups | The dense stall, where the victim did not lead | 122 and 140 | 114 |
| Reads of old epochs give way to a fault in small groups too | They had taken 12% of the leaders' CPU in `production` | | Not timed by itself |

**The warm heap showed no gain in the stall** on a calm host. We kept it because page faults were 45% of a replay on a busy one, where a fresh page must come from the host.
It costs a process of the default pod 18 MB, and never more than 64 MiB. A process whose cell has no groups keeps none.
At first large pods had it too. The RAM of 1,000 servers on one machine then rose from 11 to 24 GB, and two such pods never started. So a pod of a million shards or more keeps none.

**The side-by-side replay gained in one run of two.** In the other, the groups' logs arrived over several steps, and nine rounds took 130 ms. We did not trace why. A round lasts as long as its slowest slice, and a dense checkpoint is one slice of about 20 ms.
The new leader gives no verdict during a round, so the other cells heard of the death up to 30 ms late.

## Options that lost

| Option | Why it lost |
|---|---|
| [A leader for each group](alternatives/spread-a-cells-groups.patch), so that a view, a listing and a takeover each use eight processes | `production-writable` collapsed in the one run that we have, with 63 missed epochs and stalls of 1.5 s. Its host stole 109 s, which the extra load may itself have caused. The dense run never started, on a host that stole 439 s. So this is weak evidence, but it agrees with [the earlier trial](groups-and-leaders.md), which took 80% more CPU |
| The next in rank follows the logs, and so has nothing to replay | Not built. When half of the pod dies, some cell nearly always loses that process too. It is the remedy that is left for a dense leader's death |
| A replay on a thread of its own, while the Node goes on | Not built. The Node reads a loading table in several places, and the simulator would no longer run the code that ships |
| A mask of 64 bits for each row, in place of the bitmaps | By count: one death would read 1.2 MB of each dense group, where a bitmap has 19 kB |
| Prepare the pages between suspicion and verdict | Not built. The leader's pass is now a quarter of the dense stall, and the table would need an undo |

## Wrong guesses

- **The prefetches of the last change had never run.** GCC takes a function that only prefetches for one without effects, and drops the calls. The disassembly showed it. `base/prefetch.h` prevents that.
- **We blamed the late verdicts on the failure detector.** A cell's last verdict was late because its new leader was replaying logs.
- **We expected one row and prefetches to take a leader's pass to 8 ms.** It takes 27. A set still costs about 100 ns, and we have no counters on these machines to say why.

## In turn with 0.5.0

These are of 20145ab5 and 0880c872, in turn on the same seeds, without the trace. The first two workloads had three faults in 13 s, and the others ran for 8 to 12 s.
Each figure is a run's worst, in ms, with its stolen seconds in brackets. No run had a violation.

| | 0.5.0 | Missed epochs | Now | Missed epochs |
|---|---|---|---|---|
| `production-writable` | 1,291 (98), 502 (17), 469 (0.3) | 13, 2, 0 | 109 (6.2), 105 (15), 129 (22) | 0, 0, 3 |
| `dense-writable` | 724 (104), 360 (4.6), 369 (0.6) | 19, 16, 15 | 156 (6.6), 155 (8.1), 353 (59) | 0 |
| `majority-dies` | 63 (0.5), 67 (0.9), 66 (0.2) | 0 | 65 (0.1), 66 (0.3), 81 (0.7) | 0 |
| `lone-survivor` | 91 (1.0), 88 (0.2), 92 (0.3) | 0 | 104 (0.5), 88 (0.3), 96 (0.6) | 0 |
| `thousand` | 499 (11), 939 (14), 687 (20) | 2, 4, 2 | 345 (11), 308 (6.0), 340 (3.2) | 1, 0, 0 |

**The third dense run had 156,496 needless failovers,** which is about one server's shards. No other run had any.

An earlier series, of 1d897e7e, met hosts that stole up to 1,199 s. Its one calm round took 101 ms in `production-writable` and 117 in `dense-writable`, with 0.4 s stolen in each.
In its starved rounds both releases collapsed: the new one stalled for up to 1,686 ms, and had up to 233,500 needless failovers. Its calm `lone-survivor` runs took 82 and 74 ms, against 90 and 101.

A bare pod of 48 now takes 900 MB where it took 375. That is the warm heap, which has still shown no gain in a stall. It should go unless a longer comparison shows one.

In one calm traced run of `production-writable`, the time went like this. The limit is 60 ms.

| Phase | Half | The last |
|---|---|---|
| New leaders lead | 40 to 45 | 42 to 60 |
| Verdicts | 50 to 58 | 60 to 64 |
| Views are written | 60 to 68 | 61 to 75 |
| They are decided, on synced disks | 67 to 77 | 72 to 89 |
| Processes have their pages | 82 to 91 | 94 to 109 |
| Every shard is writable | | 97 to 111 |

The ranges are over five faults. After the decision the leaders are busy, with sending and with their own daemons' gains.
