# Late daemons, and the collapse of a dense pod

## The problem

In `dense-rack` the first rack's death stalled writes for about 420 ms, and the second for over 1,500, until the fault was undone. [An earlier entry](giving-way.md) had limited the growth of sets, and guessed at the rest.

We traced each leader's listings, and each daemon's pages. From 300 ms after the fault on, every leader spent 50 to 70% of its time in listing, for epochs that lay one, two and at last six behind its table.

1. **A page was written for all daemons, and then given to one.** To write it used up the group's turn. The other daemons waited until the seven other groups had written their pages.
2. **By then a seal had emptied the leader's cache,** so the next daemon had the whole group listed again.
3. **That page reached further than the first one had.** So the daemon now stood at a topic of its own, and shared no page from then on. Forty daemons in eight groups, at 7 ms a page, are 2.2 s of work for each epoch.

## What was built

| Change | Measured | Before | After |
|---|---|---|---|
| **A leader keeps its pages for a second, and gives a new page to all who wait for it.** A late daemon gets its shares of those pages in one answer, and so stands where the others stood | Listings for old epochs in a leader, during the second rack's death | 50 to 70% of its time, for seconds | A few, just after a takeover |
| **The logs of a dead leader are replayed in one round.** The heir waits up to a quarter of a timeout for the other logs once it has the first | Rounds that restore checkpoints, in a dense takeover | Up to eight, from 30 to 125 ms after the fault | One or two, from 40 to 70 ms |
| **Rows are fetched ahead when sets change** | `leader_speed 7200000 8`: growths, in ms of CPU | 160 to 230 | 56 to 70 |
| A restore skips the full look for an outsider where the primary is a member | The same: restore | 94 to 104 | 64 to 83 |
| The listing's inner loop is inlined | The same: listing | 43 to 51 | 34 to 37 |
| **A process reads a page 32 entries at a time, keeps tenures in rows, draws a shard's homes once, and writes the wire's columns itself.** `is_new` became a column, since it had cut runs of events to a length of about two | Not timed by itself | | |
| A stand-in daemon of a large pod has huge pages | Not timed by itself | | |

The last row makes the bench's own daemon cheaper, and not the pod. It does the same work as before. Its CPU in a rack's death was 2,087 ms before and 1,955 after, so it matters little.

These are single runs of 18 s with the trace on, on VMs of 32 cores, all with seed 9001. No run had a violation.

| Build | Stolen, s | First rack, a server, second rack, a server: ms | Missed epochs | Needless failovers |
|---|---|---|---|---|
| d707dc37 | 3.8 | 403, 88, over 1,500, over 1,500 | 28 | 227 |
| Kept pages, rows and columns | 23 | 306, 97, 1,183, 650 | 10 | 28 |
| All of the table | 59 | 399, 259, 834, 435 | 7 | 11 |
| The same | 8.1 | 292, 85, 359, 159 | 2 | 0 |

## The warm heap

[It had shown no gain](the-faults-own-path.md), so we compared three sizes in turn, with four faults of `production-writable` each.

| Warm for each process | Calm host, ms | Stolen, s | A host that stole more, ms | Stolen, s |
|---|---|---|---|---|
| None | 116, 117, 129, 134 | 1.1 | 282, 99, 86, 90 | 17 |
| 6 MB | 91, 87, 88, 103 | 2.8 | 124, 82, 87, 90 | 5.9 |
| 18 MB | 95, 90, 87, 96 | 2.2 | 539, 345, 130, 93 | 100 |

Only the first round shows a gain, and there a third of the amount has all of it. So a process keeps 6 MB, and one without daemons 1 MB.
In a large pod the first two processes of each cell now keep a warm heap too. With it a dense heir restored a checkpoint in 14 ms, and without it in 18 to 21. A dense leader's death took 125 ms with it and 139 without, in one pair.
The racks' stalls were no better with it: 303 and 422 ms against 281 and 398, on a host that stole twice as much from the first run.

## Where the time goes now

| | `production-writable` | `dense-writable` | A dense rack |
|---|---|---|---|
| Verdicts | 50 to 58 | 52 | 55 to 80 |
| The views are decided | 6 ms later, on synced disks | 2 ms later | 2 ms later |
| A leader has applied and listed its eight groups | 70 to 84 | 76 to 92 | 200 to 240 |
| Every shard is writable | 85 to 101 | 97 to 106 | 290 to 360 |

A leader needs 3 to 4.5 ms for a dense group after one death, and 13 after a rack's. Alone on a core it needs 1.7 and 8, so the full machine slows it down.
A rack's death makes three million events. The processes then spend 5.5 core-seconds, the daemons 2.0 and the bench 2.2, where the target of 206 ms leaves 4.8 in all. So that target needs half of the work to go, and a faster leader would not reach it.

## Not built

| Option | Why not |
|---|---|
| List a late daemon's page for that daemon alone | It still scans the group's news for each of 40 daemons |
| List the eight groups on eight threads | The daemons could not begin on the first group until all had been applied, and the cores are full by then |
| The heir follows the logs | One round of replay now ends at about the time of the verdict |

## The stalls while clients move shards

`stall_ms` is 250 to 500 ms in `production-writable`. We traced the long ones of one run. All began at a seal about 300 ms after the victims were restarted, and ended a seal later.
Our reading is that clients had moved those shards to servers that had just returned. A run begins only after every epoch that is already in force, and the return itself has put one in force for the orphans. So the daemon hears of its gain an epoch late.
That is a few hundred shards. [A later entry](returning-daemons.md) confirms the cause, and mends most of it.

## Wrong guesses

- **We took the collapse for a lack of CPU,** and had made growths give way. The growths were a small part of the leaders' time once the fault had begun.
- **We expected smaller structures in the process to halve a rack's CPU.** The processes took 5,579 ms before and 5,474 after, though in different faults.

## In turn with 0.5.0

These are of f1ec6b1c and 0880c872, in turn on seeds 9300 to 9302, without the trace. The first two workloads had three faults in 13 s, and the others ran for 8 to 12 s.
Each figure is a run's worst, in ms, with its stolen seconds in brackets. No run had a violation or a needless failover.

| | 0.5.0 | Missed epochs | Now | Missed epochs |
|---|---|---|---|---|
| `production-writable` | 567 (2.0), 477 (0.9), 423 (1.5) | 0 | 97 (2.1), 102 (0.2), 99 (0.3) | 0 |
| `dense-writable` | 542 (3.9), 322 (0.3), 381 (2.0) | 11, 14, 11 | 108 (1.4), 111 (0.2), 121 (0.3) | 0 |
| `majority-dies` | 63 (0.1), 62 (0.1), 67 (0.1) | 0 | 67 (0.1), 64 (0.1), 64 (0.0) | 0 |
| `lone-survivor` | 94 (0.1), 111 (0.0), 83 (0.1) | 0 | 92 (0.1), 92 (0.1), 100 (0.1) | 0 |
| `thousand` | 448 (5.3), 452 (0.3), 493 (0.7) | 2, 1, 1 | 444 (1.6), 477 (2.6), 462 (0.4) | 0, 1, 1 |

**`thousand` has lost its gain.** [20145ab5 took 308 to 345 ms](the-faults-own-path.md#in-turn-with-050) on other seeds.
On these seeds 0cb48cb0 took 837 (79), 389 (36) and 356 (9.5), in turn with f1ec6b1c at 448 (74), 506 (28) and 444 (1.8). The scheduler of background packets and the changes through the caches lie between those two, and [it was the scheduler](thousand-again.md).
In `dense-writable` a client's table had its new primaries after 138 to 147 ms, where 0.5.0 took 306, 117 and 133.

The other rows ran three times on f1ec6b1c, mostly on a starved host. No run had a violation.

| | Until writable, ms (stolen, s) | Missed epochs | Needless failovers |
|---|---|---|---|
| `machines-die` | 206 (1.3), 416 (87), 187 (0.2) | 0, 9, 0 | 0, 59, 0 |
| `production-writable-one-victim` | 82 (0.6), 135 (48), 76 (0.2) | 0 | 0 |
| `production-writable` with `min_copies = 2` | 727 (55), 230 (12), 166 (0.3) | 4, 0, 0 | 0 |
| `dense-rack` at full length, once | 1,886 (302) | 144 | 332,475 |

So a dense pod still collapses where the host takes a large part of its cores. The default of two copies is no faster than it was at d707dc37, which took 163 ms.
