# What liveness and scale still miss

The redesign of liveness had nine rows of targets. Only the ballots for one exit among 1,000 are met (0 to 14, against 16).
This entry gives each miss its floor, its bottleneck and the designs that were built for it. [Separate machines](real-machines.md) have their own.

## Method

- **Traces** are from a busy 32-core machine: `perf` at 1 kHz, and a line for each step of each process, with its cause, its CPU time and all that it sent. Their counts are firm and their times are not.
- **Timings** are from a quiet VM with 32 cores (AMD EPYC), with seeds 41101 to 41103. One build had a switch for each design, and the designs took turns. Every run is here. None had a violation, a needless failover or over 3.3 s stolen.
  A run has one fault, at 3 s. It lasts 5 s with a restart at 4.5, or 4 s for `one-of-thousand`. A full run's worst may be worse.
- *Before* has the first three changes below switched off. Each other design is on top of *Merged*, and its patch is for 4352cdcc. No run has [the seals that wait for listings](telling-before-sealing.md), which came later. Times are in ms.

## What was merged

| Change | Gain by itself |
|---|---|
| A fan-out cache has a leader's priority | In one trace each, the slices' caches had passed a mass failover on by 400, where some took until 550. The quiet runs show no gain beyond their spread |
| A proposal wakes no leader whose next beat comes in time | It halves the stretch before a tick in which proposals wake leaders. `one-of-thousand` went from 8.8–9.0 cores to 8.3–8.6 |
| [A late takeover still seals on time](bugs/late-takeover-gives-its-epoch-up.md) | In `thousand` the worst epoch settled by 201 in two runs of six, and in none of three before |
| The thread cache is flushed after the start, and a process drops a copy of the addresses | From 6.91 GB to 6.77 for `one-of-thousand`, in one run each on the busy machine |

## `thousand`: 150 ms, and no missed epoch

| Design | By table | By watch | Worst settle | Missed |
|---|---|---|---|---|
| Before | 374/372/358 | 325/356/345 | 321/357/342 | 1/1/1 |
| **Merged** | 353/353/363 | 333/339/348 | 348/183/342 | 1/0/1 |
| [15 threads help a table](alternatives/fifteen-helpers.patch), not 7 | 350/349/338 | 345/350/331 | 344/355/201 | 1/1/1 |
| [Hosts have a leader's priority](alternatives/precedence-for-hosts.patch) | 372/369/348 | 356/340/321 | 222/199/204 | 1/0/1 |

Ten milliseconds do not pay for eight more threads in a user's program. Priority for hosts seems to help the epoch, but it moved healthy shards in a separate review's trial, and three runs cannot clear it.
Shorter timeouts are [two more designs](pulses.md#thousand-a-shorter-timeout-makes-it-slower), and both were slower.

**Floor.** The timeout is 260, and the last verdict comes at 261 to 277. With work that costs nothing, the simulator takes 216.
A shorter timeout uncovers the takeovers: from the first suspicion to the last of them, processes and hosts use 2.6 core-seconds, and the processes 1.6 more for the failover. That is 130 ms of 32 cores after the suspicion.
With a timeout of 130 on the busy machine, the takeovers went on until 289, and the table took 870.

**Bottleneck.** Waking. Between 75 and 400 ms the 499 survivors take 32,000 steps of about 0.1 ms, and no function has over 5%. Each follower judges for itself, so they send 8,400 probes and read 9,900 boards.
After the last view, a table needs 40 to 80 ms to fold 250 views and the seals that were held.

**The regression** from 340–379 to 381–451 did not come again, even in *Before*. These runs are shorter, so that proves little. The bench times a group that changes again before it is read by the later change,
and the next tick is at 405. So a table that is a little late may well be reported at 450.

## `thousand-watched`: 200 ms

| Design | By table | By watch | At servers | Missed |
|---|---|---|---|---|
| Before | 865/726/766 | 787/602/655 | 1,019/730/748 | 4/3/3 |
| **Merged** | 695/681/917 | 680/626/796 | 722/690/917 | 3/3/3 |
| [Caches deliver half as often](alternatives/deliveries-half-as-often.patch) | 716/667/714 | 659/577/680 | 717/681/728 | 3/3/3 |

**Neither design shows a gain, and the earlier 799 and 975 both lie within one commit's spread.** The second would also hold a straggler after one exit for twice as long.

**Floor.** The verdicts end at about 270. From 275 to 575 the processes use 5.6 core-seconds and the hosts 1.1, which is 210 ms of 32 cores. So the floor is about 480, before the bench's own 2.7 core-seconds.

**Bottleneck.** Each of 499 servers gets a page from each of 250 groups, once as a failover and once more as a settled epoch. Those 250,000 pages go in 14,600 deliveries, and leaders send 78 MB.
Deciding and listing take a fifth of the processes' time, passing pages on a quarter, and expanding them for gRPC a quarter. If the failover is not through by the next tick, the epoch's pages compete with it.

## `one-of-thousand`: 30 ms

| Design | By table | By watch | Ballots |
|---|---|---|---|
| Before | 58/59/73 | 55/37/41 | 4/14/0 |
| [A delivery of seals begins no pause](alternatives/no-pause-after-seals.patch) | 92/77/90 | 42/27/53 | 2/0/0 |
| [Rounds after an exit are 3 ms apart](alternatives/slower-rounds-after-an-exit.patch), not 1 | 77/53/47 | 27/22/28 | 0/0/12 |

The series ran out of time before *Merged* by itself. The slower rounds look better by watch, but were not timed at 48 servers, where they would delay every exit. [Three earlier designs](failover-hops.md#floors-and-bottlenecks) are merged.

**Floor.** The best traced run took 23 and 26 by table for its two exits.

**Bottleneck.** Over 230 groups have decided by 12 ms, since the fault comes just before their seals. The rest wait while 125 cells vouch for their members, in some 2,000 rounds that take 10 cores.
Their records then meet two caches, of which each may hold a delivery for 26 ms.

## `thousand`: 7 cores and 6.5 GB

Without a mass fault the pod takes 8.3 to 8.6 cores on the quiet machine. On the busy one it takes about 6, probably since no core has to leave its sleep.

| Threads, on the busy machine | Wakings a second, each | Cores |
|---|---|---|
| 125 leaders' loops | 210 | 2.0 |
| 875 followers' loops, with the clients' servers | 14 | 1.2 |
| 1,000 hosts | 21 | 1.4 |
| 1,000 pulse threads | 22 | 0.9 |
| Hosts' flushers, and gRPC | | 0.8 |

**Bottleneck.** A waking costs 40 to 100 µs, spread over every line that it touches. Each of the bench's calls goes to about 100 leaders. **No floor was measured** at this size: that takes a run without load.
Two designs were timed: the proposals that wake nobody, and [two paces](pulses.md#thousand-a-shorter-timeout-makes-it-slower), which cost more.

**RAM** is 6.7 to 6.8 GB after 4 s, and 7.9 after 14 s with a fault and a restart, where it was 8.1.

- The pulse thread accounts for about half of the 0.7 GB that came with it: 0.2 for its arena and stack, 0.1 for a copy of the addresses, and the rings of eight more links. The rest was not found.
- A host grows by 0.7 MB at about 12 s, probably with its groups' first checkpoints. It keeps its regions twice, for itself and for its flusher.
- Each process has 0.4 MB of OpenSSL's relocated pages.

**Floor.** Purging all free pages took 0.6 MB from each of eight hosts, and 0.1 from each of eight processes, which leaves about 7.2 GB.
`MALLOC_CONF=background_thread:true` gave 7.77 GB against 7.92, in one run. `dirty_decay_ms:0` [gave 7.0](pulses.md#thousand-a-shorter-timeout-makes-it-slower), for 1.4 more cores. Neither is merged.

## `steady`: 0.9 cores

These are single runs of 4 s on the busy machine. A quiet one takes 1.8 to 2.3 for the first row.

| | Cores |
|---|---|
| Before, and merged | 1.4 |
| [Watermarks wake no follower](alternatives/watermarks-wake-no-follower.patch) | 1.3 |
| [Connections to memories are checked every 4 s](alternatives/rarer-checks-of-memories.patch), not every second | 1.4 |
| Without the reads | 0.9 |
| **Floor:** without any load | 0.8 |

So seals and liveness alone use up the target, and [the bottleneck is waking](pulses.md#steady-the-cost-is-waking). The first design would make [a guard against old copies](watermarks.md) later, which a tenth of a core does not pay for.

## 4,000 simulated servers: 50,000 datagrams

`tenure sim --seeds 1 --servers 4000 --traffic` counts them for one second. The counts are exact.

| Design | Calm | The fault | Of those, rounds |
|---|---|---|---|
| As it is | 41,464 | 135,829 | 45,259 |
| [Probes back off at the first that is ignored](alternatives/probes-back-off-at-once.patch) | 41,464 | 122,691 | 44,392 |
| [Watermarks wake no follower](alternatives/watermarks-wake-no-follower.patch) | 23,964 | 114,829 | 45,259 |

**Floor.** The rounds alone nearly fill the target. **Bottleneck.** Probes and their replies are half of the fault's datagrams.
The first design lets one lost datagram stand for an ignored probe. The second only turns 21,000 datagrams into messages. Neither is merged.

## The rows for 48 servers

Nothing more was built for these here. The figures are from [the last series](tuning-figures.md).

| Scenario | Target | Measured | Floor and bottleneck | Designs timed |
|---|---|---|---|---|
| `quick` | 25 | 30 to 37 | [25, the best single fault](failover-hops.md#floors-and-bottlenecks). Takeovers end after the verdict, and many groups write two views | The pollers and the gathering, in that entry |
| `quick`, one victim | 20 | 19 to 20, once 40 | 19, the best run, of which the timeout is 15. The run of 40 was not traced | **None** for it alone |
| `survivor-short-of-memories` | 75 | 75 to 85 | [62, a later rescue of the same run](pulses.md#the-other-misses). The first has no link open yet | Pulses into every memory, from 1,150 to 85. **No second** for it alone |

## The three open bugs

None is closed.

- **`overload-feeds-itself`.** Its script, with 250 servers, no longer showed the bug in three runs of three at 8218330b. It stays, since `thousand` still does. There suspicion takes up to 130 ms and the takeovers up to 70 more, so the epoch at the fault is usually missed. That is the pace, and no feedback.
  We suspected `Memories::tend`, which asks a late host again without backing off. But the fault's 1,700 questions to hosts are about one from each survivor for each dead cell-mate. `Dialer` and `lives_behind_cut` were not measured.
- **`lone-survivor-of-a-thousand-is-late`.** With its bound lifted the test took 348 ms, where [an earlier commit](fewer-groups.md) took 225. That loss was not traced. At the bound of 102 ms it has sent 7,200 requests, of which three fifths tend boards. [Reading the logs](fewer-groups.md#what-is-left) and the takeovers' own requests cost 87 ms after a suspicion of 25, so rarer tending cannot reach the bound. It was not built.
- **`tables-stall-on-slow-disks-under-load`.** This is from reading the code. A record takes two syncs, and two more if it comes during another group's. A late seal [follows a record of the proposals](late-seals.md) that it would pass over,
  and seals the epoch that was due before that record. So that epoch is four to eight syncs old when it settles, and a table allows 2.4 s. A look-up is then `UNAVAILABLE` at once, and no library gets round that. The cure is one record for both, which is a new format.

## The code

| Lines | 6c51a194 | 8218330b |
|---|---|---|
| `pod/liveness` | 1,753 | 2,822 |
| `pod/delivery` | 454 | 440 |
| `pod/leading` | 5,110 | 1,506 |
| Together | 7,317 | 4,768 |
| With `pod/deciding`, which was split from `pod/leading` | 7,317 | 8,745 |

**The three folders are smaller only by that split.** Of the old `pod/leading`, about 2,000 lines chose leaders. So that part has shrunk, and liveness has grown by more.

Thirteen waits moved into `pace.h`, with their lengths unchanged. It does not have them all: the prober counts its back-off and its memory in beats, and the shares of an epoch for hand-overs,
the waits of admission, of `pod/deciding` and of the pod map, and those of the fabric's `Dialer` lie beside their code.

## Wrong guesses

- **That one part would stand out in a profile.** Only counting steps by their cause showed anything.
- **That the starved caches were most of `thousand-watched`.** With priority they finish sooner, and the wait moves to the servers and the clients behind them.
- **That `Watermarks` or `Memories` made `steady` dear.** Together they are a tenth of a core.
