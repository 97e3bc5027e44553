# Views that excuse the dead

## The problem

A storage user waits until a shard takes writes: its primary knows, and its set has no dead server. In 0.5.0 that took five to ten times the timeout.
[The table of where the time went](where-the-time-goes.md) showed two causes. With 25 of 48 dead, gains arrived by 140 ms, and the next 320 ms went to rounds of records in which each primary dropped the dead.
With 150,000 shards on a server, the processes spent 10 µs on each blocked shard.

[The rules and their model](copies.md) came first. This entry has what was built of them, which is rules 4 and 5, and what each step gained.
Homes, new ids, resigning and the data path's library are not built. So operators' additions, evictions and `OutOfSync`'s digests are all still there, and this change deleted less than it added.

## What was built

| Step | What it replaces |
|---|---|
| **One page of tenures for all daemons,** written in one pass over the failover, in packed entries | A page for all watchers, which the leader expanded and encoded again for each daemon |
| **A daemon's topic counts the failovers and the changes of sets that it has had.** A checkpoint keeps that count and the changed rows | A seal that listed every failover again, and a checkpoint that made the leader send every set |
| **Columns on the `Serve` stream** | One message for each event |
| **View function 5 excuses the newly dead** | 8 to 15 records in each group, and a second round for every moved shard |
| **A conflict brings the set** | A second call that read it, and could read a later tenure's |
| **Changes that only add copies gather for a timeout** | Thousands of records of about 30 sets in a return |
| **A daemon's own drop of a dead server waits for the view** | Nothing: it raced the view |

## What each step gained

All runs were on one virtual machine of 32 cores, at a timeout of 56 ms, with `min_copies = 1`. Each figure is one fault's `writable_ms`, and the stolen seconds of its run are in brackets.
The rows come from different machines and seeds, so only large differences count.

| Build | `production-writable` | One victim | `dense-writable` | `dense-rack`, first fault |
|---|---|---|---|---|
| 0.5.0 | 273, 457, 474 (0.6) | | 317, 358, 341, with 13 missed epochs (16) | |
| One page, no repeats, columns | 312, 374, 314, 471 (1.0) | 106, 97, 123 (0.2) | 286, 810, 485, 323, with 3 missed (0.4) | Over 1,500 (6) |
| And excusing, with paced growth and drops that wait for a timeout | 111, 105, 103, 145 (0.7) | 76, 80, 73 (0.3) | 146, 138, 155, 146, none missed (0.5) | 768 (21), 793 (4) |
| And drops that wait for the view, exact counts of copies, memory touched ahead | 109, 105, 134 (8) | | 167, 144, 146 (14) | 514 (0.7) |

- **Pages and columns alone did not shorten the stall.** They removed most of the missed epochs. We did not time the two apart.
- **Excusing is the gain.** We did not time the paced growth apart from it.
- **The last row helps only where the machine is full.** It took the processes' CPU in a rack's death from 13.0 to 6.8 core-seconds.

### In turn with 0.5.0

These are of d4c38a8f and 0880c872, in turn on the same seeds. Each is a run's worst, in ms, with its stolen seconds in brackets. No run had a violation or a needless failover.

| | 0.5.0 | Missed epochs | Now | Missed epochs |
|---|---|---|---|---|
| `production-writable` | 451 (2.3), 431 (1.3), 551 (8.6) | 1, 0, 3 | 127 (1.4), 111 (0.4), 125 (0.2) | 0 |
| `dense-writable` | 729 (3.3), 343 (0.4), 327 (0.9) | 16, 12, 15 | 147 (0.7), 137 (0.3), 138 (0.2) | 0 |
| `majority-dies` | 64 (0.3), 64 (0.2), 63 (0.1) | 0 | 77 (0.2), 76 (0.2), 65 (0.1) | 0 |
| Six more runs | 88, 77, 65, 71, 67, 67 (1.1 at most) | 0 | 66, 64, 65, 70, 68, 65 (0.5 at most) | 0 |
| `lone-survivor` | 84 (0.2), 82 (0.2), 85 (0) | 0 | 85 (0.4), 95 (0.1), 93 (0.2) | 0 |
| Six more runs | 91, 85, 92, 89, 70, 82 (0.9 at most) | 0 | 100, 84, 103, 99, 95, 80 (0.6 at most) | 0 |
| `thousand` | 387 (0.7), 456 (3.7), 372 (0.4) | 1 each | 355 (5.9), 363 (0.8), 338 (0.5) | 1 each |
| `crash` | 24 (0.1), 38 (0.5), 28 (0.1) | 0 | 24 (0.4), 41 (0.3), 28 (0.2) | 0 |
| `dense` | 140 (0.3), 120 (1.9), 183 (0.4) | 1, 0, 1 | 118 (0.5), 117 (0.2), 186 (0.2) | 0, 0, 1 |

**`lone-survivor` is about 8 ms slower on average,** over nine runs of each. We have not traced that.

The commit after it changes only when a held drop is released. Its runs met a host that stole 10 to 108 s in each. `production-writable` then took 283, 216 and 183 ms, and `dense-writable` 671, 194 and 172.
The run with 108 s stolen had 312,467 needless failovers. So a pod that is short of CPU still does badly.

These runs are of 0a06b21c, which has the same pod as that commit, in turn with 0880c872 on a calmer host. All had the same seed, and none had a violation or a needless failover.

| | 0.5.0 | Missed epochs | Now | Missed epochs |
|---|---|---|---|---|
| `production-writable`, 12 s | 837 (18), 560 (12), 538 (3.9) | 3, 3, 1 | 121 (5.8), 127 (2.7), 121 (0.5) | 0 |
| `dense-writable`, 10 s | 1,063 (36), 349 (0.7), 332 (0.3) | 16, 10, 8 | 152 (0.4), 167 (0.2), 150 (0.4) | 0 |
| `dense-writable`, the full 25 s | 1,165 (172), 377 (20), 341 (0.4) | 55, 20, 26 | 269 (20), 205 (0.8), 219 (0.4) | 0 |

**A full dense run is about 55 ms worse than a short one.** It has seven faults instead of three, and [those that hit a leader](giving-way.md#why-a-full-run-of-dense-writable-is-slower) are slow.
The short dense runs are also about 15 ms slower than those of d4c38a8f. Their seeds and hosts differ, so we cannot say whether the later commit costs that.

## Where the time goes now

Each column is the slowest fault of one run, in ms after the fault. The limit is counted in [the earlier table](where-the-time-goes.md#the-limit); the rack's is the same count for 3.2 million shards.

| | `production-writable` | `dense-writable` | `dense-rack` |
|---|---|---|---|
| **Until writable** | **134** | **167** | **514** |
| **The limit** | **60** | **65** | **About 105** |
| Daemons had heard of every death: half, 90%, the last | 73, 81, 85 | 58, 59, 60 | 82, 83, 90 |
| Daemons were writable | 132, 133, 134 | 155, 164, 167 | 456, 499, 514 |
| A shard was writable: the typical one, the slowest 1% | 108, 134 | 139, 167 | 378, 514 |
| *Core-ms until the last:* processes computed, and waited for a core | 1,172, 676 | 1,754, 2,695 | 6,841, 12,153 |
| Memory hosts | 367, 650 | 199, 757 | 824, 3,268 |
| Stand-in daemons | 198, 219 | 532, 1,303 | 2,967, 8,447 |
| The bench | 182, 129 | 886, 942 | 2,636, 4,508 |
| Stolen by the host | 293 | 119 | 41 |

There is no long tail among the daemons. A profile of the same faults shows what stands in the way:

- **`production` waits for the bare failover.** The last verdict comes at 85 ms, and tables of plain watchers have the failover only 2 to 8 ms before the daemons are writable. New leaders are still dialling then, and a cell's views can be 44 ms behind the first.
- **In `dense` six leaders work alone for 50 ms,** while half of the cores are idle. Each applies its eight views in 25 ms, and lists them in 25. That is 185 ns for each set that is listed, which we put down to cache misses: a set lies in six columns.
  All cores are then full for 40 ms. The largest parts are the look-up of a tenure, in the process (`Tenures::entry_of`) and in the stand-in.
- **A rack's death is that, seven times over.** The laboratory takes over 40% of the CPU.

So the next steps are one fixed-width row for a set, a flat table of tenures in the process, and doing the leader's pass between suspicion and verdict.

Three stalls lie outside those figures:

- **In `production-writable` some shard stalls for 310 to 420 ms outside the fault itself** (`stall_ms`). With no moves by clients, none does. Our guess is that a client moves a shard to a server that has returned, before its daemon's run has begun.
- **With the default `min_copies = 2`, a primary that wants to go on with one copy still asks for that itself.** `production-writable` then took 197 to 365 ms in two runs with 3 and 12 s stolen, and 617 with 35.
- **The second death of `dense-rack`,** during the return, took up to 1,545 ms, with up to 27 missed epochs and 68 needless failovers. Checkpoints are a large part of the leaders' work then: each copies, packs and unpacks every set.

## Options that lost

| Option | Why it lost |
|---|---|
| Tune `OutOfSync` | In a trial with all of its guards removed, the median fell only from 254 to 240 ms |
| Excuse any server that is dead when a view is written | A primary may put back a copy whose process is dead while its daemon lives. It would be filled and excused for ever |
| One event for each group, from which a daemon derives its sets | A daemon whose own change is decided but unheard derives a set that never was |
| Count an excusal as a failover without moves, so that topics need no new field | Every reader of failovers would have had to allow for empty ones |
| Keep the order of the changed sets in a checkpoint | It has no bound between two seals. The count and the rows have one |
| Let what is left of a list give way to a later list, as after a replacement | A script that repeats its lists would put a stale copy back |
| List nothing for the dead | A loss now takes four bytes, and a server that was wrongly condemned needs it |

## Wrong guesses

- **We expected a microsecond for a shard, all told.** It is nearer to four on these machines, where a look-up that misses the cache takes several hundred nanoseconds.
- **Our first excusal ended `is_new`.** The model showed that a shard which was never written then waits for an operator.
- **Our first page gave a primary the set that the leader had when it answered,** as 0.5.0 did, even if the tenure had ended since. The model showed that a deposed primary then stamps an old copy with the newest version.
- **A fixed wait for the view fed the overload.** In a rack's death the drops overtook the view's pages, and did all the work again.
- **Our first wait for the view missed views** that a process heard before the last death, or with a seal. With `min_copies = 2` the stall rose from 243 to 530 ms, which only the benchmark showed. No test holds that fix.
- **The simulator's oracle did not know that a first run's copy is still whole after an excusal,** and failed a drop that was right. It now notes that before the set changes, as it does for lists.
