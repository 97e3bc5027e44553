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
