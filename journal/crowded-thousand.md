# 1,000 servers with daemons: where the time goes

With a storage daemon on each of 1,000 servers, the daemons knew of 501 deaths only after 700 to 1,001 ms, at a timeout of 260. The target is 410.
**That target is still missed, and so are those of the other large pods.** The changes below halve the messages of a fault, and the rounds of a restart. What stands in the way is [at the end](#what-stands-in-the-way).

## How it was measured

All timed runs were on virtual machines of 32 EPYC cores, with the workloads of `tools/targets.toml` cut to one fault in 3 to 8 s. Each program wrote its steps and messages to a trace, and its CPU clock was read every 60 ms.
[A patch](alternatives/thousand-trace.patch) has the trace, and a switch for most of the changes. **Most figures are of one run, and runs differ by more than most changes do.** Counts of messages and steps repeat to about a tenth, so trust those first.
The fault's place within a beat also moves every time by up to 50 ms. Shares of CPU by function come from profiles of 250 and 500 servers on a busier machine.

## The table

Times are milliseconds after the fault, until half, 90% and the last had passed a phase. "Before" already has one judge in each cell, since the run without that gave no report.
"After" is f21abc77, which also has cheaper look-ups of tenures and other work on the path from a verdict to a write.

| | `thousand-served`, before | After | `thousand-writable`, after |
|---|---|---|---|
| **Until every daemon knew, or was writable** | **787** | **578** | **715** |
| The target, and the limit | 410, about 330 | 410, about 330 | 360, about 290 |
| Victims were suspected | 121, 126, 381 | 123, 131, 152 | 105, 120, 122 |
| Groups were taken over | 165, 182, 225 | 158, 179, 203 | 124, 124, 139 |
| Verdicts | 260, 269, 569 | 254, 261, 289 | 231, 239, 259 |
| Each group's last view | 727, 730, 734 | 294, 319, 327 | 305, 667, 678 |
| Pages of failovers were written | 728, 743, 747 | 327, 382, 404 | 346, 440, 685 |
| Daemons had heard of every death | 745, 795, 808 | 356, 380, 552 | 335, 395, 701 |
| Daemons had their last gain | 762, 783, 787 | 524, 549, 578 | 632, 675, 715 |
| *Core-seconds of the processes, memory hosts, daemons and bench:* in a calm epoch | 1.5, 0.3, 0.3, 0.2 | 1.3, 0.3, 0.3, 0.2 | 1.5, 0.3, 0.3, 0.2 |
| Until the timeout, of 8.3 that the machine has | 4.1, 0.6, 0.4, 0.5 | 3.5, 0.6, 0.4, 0.6 | 3.9, 0.5, 0.8, 0.3 |
| From then to the end | 10.8, 1.4, 2.1, 1.3 | 6.9, 0.7, 1.5, 0.6 | 10.2, 0.9, 2.2, 0.4 |
| Share of the machine that was busy then | 93% | 95% | 94% |
| Messages and steps in the fault | 59,000 and 57,000 | 25,000 and 35,000 | 41,000 and 56,000 |
| Missed epochs in the fault, and in the restart | 3 and 9 | 2 and 1 | 2, with no restart |
| Stolen by the host, s | 3.3 | 0.5 | 0.3 |

Sending is the kernel's work on the sender's core, and is counted as computing. No record waits for a disk.
The tail from 90% to the last gain is 40 ms at most. Before, one late verdict made every group write a second view. Now the last daemons are those that waited longest for a core.
In the rack's run some groups wrote a second view at 670 ms, and we did not trace why.

The other rows, each in one short run. None of the runs on this page had a violation.

| Row | Target | Before (cf20fb78) | After | Missed epochs, before and after | Stolen, s |
|---|---|---|---|---|---|
| `five-hundred-served` | 230 ms | 335 | 314 | 7, 3 | 4.0, 7.8 |
| `two-hundred-fifty-served` | 141 ms | 149 | 157 | 1, 1 | 2.1, 0.6 |
| The same at f21abc77, with no restart | | | 146 | 0 | 0.2 |
| `thousand-watched` | 380 ms | 852 | 432 | 3, 8 | 82, 37 |
| `thousand-watched-calm` | 7 cores | 11.9 | 7.7 | 0, 0 | 174, 25 |
| `thousand-served` | 410 ms | No report in 42 s | 1,002 | 5 | 140, 44 |

The last three met a host that withheld much CPU, and more from the old build, so they do not show the size of a gain. On calmer hosts the watchers knew after 394 and 435 ms.
Here "after" includes a longer grace for late daemons. Without that, three restarts of seven had 9,000 to 17,000 needless failovers, and with it none had any.

### The limit

It is counted, and not measured. Half of the pod dies, so 1.96 million shards get a new primary.

| Step | ms |
|---|---|
| The verdict, at worst | 260 |
| Three hops of news, one record, and three hops of pages | 5 |
| A pass over 108,500 rows in each of 48 groups, at 5 ms each, on 25 free cores | 10 |
| Listing each gain, and an event for it in the process and in the daemon, at an assumed 200 ns each | 47 |
| One wake-up of each survivor's process, gRPC thread and daemon, at 100 µs each | 6 |
| Sum | About 330 |

A rack's death has 620,000 changed sets and 960 survivors, which gives about 290. Only 25 cores are free since pulses, beats, the daemons' signs of life and the bench's calls go on.

## What the table says

The machine is busy, so each program must be given less to do. No function has over a tenth of the time, except the handling of shards. The rest is the price of a step.
**A step costs 150 to 300 µs here, however little it does,** because 3,000 programs take turns on 32 cores and each finds its caches cold. So we counted steps and messages, and removed those that we could.

## What each change gained

| Change | Before | After | Measured on |
|---|---|---|---|
| **Only a cell's first in rank judges it** | 14,400 requests to boards in the fault, and 5.5 core-seconds in the pod. The last view at 304 ms, and failover at 369 | Under 4,900, and 4.3. The last view at 277, and failover at 330. About 20 ms of that is the fault's place in its beat | `thousand` |
| **4 slices, and not 12** | 14,600 deliveries to cells in the fault, and 7,400 messages in a calm epoch | 4,000 and 5,800. Calm processes took 7% less CPU | `thousand-served` |
| **A cell's cache gathers a death's failovers** | 7,200 deliveries to servers | 4,100 to 7,100 | The same. The high figure is of a run that lost CPU to its host |
| **A subscription to the next epoch wakes no cache** | 4,100 steps of leaders and caches in a calm epoch | 3,300 | `thousand-watched` |
| **A written response does not wake the process** | 4,000 steps of followers in a calm epoch | 3,600, which is within the noise | `thousand-writable` |
| **Small requests of a daemon are read ahead** | 41,000 steps of followers and 13.7 core-seconds in the processes after the timeout | 16,000 and 10.2 | `thousand-writable`. The last daemon took 804 and 715 ms, but the typical one 541 and 632 |
| **[A return is no death](bugs/a-return-counts-as-a-death.md), and returns take slower rounds** | 110,000 rounds between cells and 50,000 probes in 3 s of a restart | 32,000 to 41,000, and 21,000 | `thousand-served`. We did not time these two apart |

**The first in rank.** Every survivor of a cell probed the silent and read all eight boards, 28 times in all. Now a follower leaves that to the first in rank who still pulses, and keeps counting the silence.
With one judge, a starved one is a late verdict: two of three runs had one at 570 to 600 ms, and a second round of views. So a process that is judging now has a leader's priority, and no later run at this timeout had a verdict after 290 ms.

**Gathering costs an uncrowded pod nothing.** At first a cache waited for a whole beat. That delayed the failover of any small pod in which some group had nothing to fail over. Now it waits only for as long as the beat exceeds the usual 10 ms.

## What lost

| Option | Result |
|---|---|
| A timeout of 100 ms and a beat of 20, without daemons | 502 ms instead of 330, and a missed epoch. Calm CPU rose from 6 to 11 cores, and verdicts came so far apart that each group wrote six views |
| A timeout of 180 ms and a beat of 36, with daemons | 940 ms instead of about 660, with four missed epochs |
| [A leader's priority for memory hosts](alternatives/precedence-for-hosts.patch) | 829 ms beside 640, in a run with a late verdict. No gain showed |
| A leader's priority for all threads of a process that serves a watch of all shards | Still two or three missed epochs in each of three runs. Any client could also have raised a process's priority |
| Huge pages for the programs' code | 7% less calm CPU in two pairs of runs of 160 servers. It needs a kernel that maps files so, and an aligned program. Not built |
| Huge pages for the whole heap | 0 to 4% less CPU, and 3.5 times the memory |
| Running the pod below the bench's priority | Not tried. It would hide the missed epochs by making the bench kinder |

So the default timeout stays at 260 ms. **A timeout above the epoch's length need not miss an epoch,** since a leader is replaced on suspicion, after at most 130 ms. `thousand` and `thousand-watched` each had a run with none missed.

## Wrong guesses

- **That probes were the cost before the verdict.** The 10,000 of them take about 0.2 core-seconds. Judging by one process left three quarters of them, which leaders send to other cells. The cost was the steps in which followers read boards.
- **That the bench's checkers held up its watchers in a restart.** They fall seconds behind, but the recorder never made a client wait.

## What stands in the way

- **Work after the verdict.** The target leaves 4.8 core-seconds, and the pod and its bench take 9.7. The calm load alone takes 1.6 of the 4.8. About half of the rest is handling shards, by a profile of 500 servers.
- **The epochs that tick during that work.** A watcher's process and the bench wait for a core behind 500 others, so one or two epochs arrive late although their leaders seal them.
- **A rack's death wakes all 960 survivors about eight times.** Each failover, each seal and each round of deaths is a response to the daemon.
- **A restart still keeps 30 cores busy.** Each new process asks 71 others for watermarks, and the news of returns wakes every daemon about 18 times a second.
- **Changes of sets go straight from each process to every leader.** With `keep_sets`, one daemon that was wrongly found late during the start made all others ask all 48 leaders. The answers were late, so each probed each leader at every beat: 100,000 probes a second.
  The pod never recovered, in three starts of five. Two later starts, with the longer grace for daemons, succeeded. The feedback itself is not mended, and such changes should go through the caches. [They now do](changes-through-caches.md).
- **A start on a fresh virtual machine can fail.** Three pods gave no report within a minute, while the host withheld 97 to 352 s. Two of them were of f21abc77, which takes 24 GB for 1,000 servers where the build before it took 11.
