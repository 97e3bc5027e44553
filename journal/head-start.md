# A head start for the roll call

*Superseded by [early failover and one failure detector](failure-detector.md).*

**Problem.** With [rare beats](rare-beats.md) `thousand` still missed an epoch in two runs of three. The fault's epoch held two long things, one after
the other: 95 ms for the deaths to reach the leaders, and 80 to 120 ms to move 2.6 million shards. A profile of the second was flat, with
nothing over a tenth. Meanwhile the failover target, 400 ms, had 50 to spare.

Figures are from a 32-core Xeon VM with nothing else of ours running, unless they say EPYC. The command is `tenure bench scenarios/thousand.toml`, mostly with
`--seconds` and `--set fault=...` for shorter runs with more faults.

## Options

| Option | |
|---|---|
| Make the moves cheaper | The largest parts were copying (380 of 3,000 ms of CPU), the hosts' disk writers (270) and choosing primaries (250). Halving all three gains 15 ms. Not built |
| Run those writers and the bench's checker as `SCHED_IDLE` | Four faults each way: the fault's epoch took 130 to 163 ms with it, and 127 to 140 without, leaving out one of 278. Never committed |
| Move only a share of the shards in a late seal | Every mass failover would then take two epochs, and a leader would knowingly keep dead primaries. Not built |
| **Begin the roll call before the tick** (ebd89e6) | Below |

Nothing says that the beat which counts must be *at* the tick. If it comes `h` earlier, the roll call ends `h` sooner, and a process that dies in those
`h` keeps its shards for one more epoch. With `m` for the time that the moves take, an epoch is missed if 95 − `h` + `m` is over 200 ms, and
the worst failover is 200 + `h` + `m`. So `h` trades one margin for the other, and both allow `m` = 150 when `h` is 50.

The simulator, whose processes take no time, killed half of 128 servers 480 times, at all moments of an epoch and over 20 ms, often with the hub or a whole cell:

| Head start | Epochs that took over 60 ms | Worst settle time | Worst failover |
|---|---|---|---|
| None | 292 | 127 ms | 301 ms |
| 33 ms | 98 | 119 | 256 |
| **50 ms** | 111 | 114 | 334, and 272 with the longer wait below |
| 67 ms | 70 | 111 | 350 |

On real processes, taking turns, two seeds each, with a fault 75 ms before a tick:

| | Calm epochs | The fault's epoch | Failover |
|---|---|---|---|
| No head start | 25 to 40 ms | 260 and 192 ms | 380 and 338 ms |
| 50 ms | **11 to 19 ms** | **142 and 95 ms** | 337 and 346 ms |

We had not expected the first column. In a calm pod the roll call is now over before the tick, so leaders seal on their own timers. Before, the hub
woke 125 of them in turn, and that *was* the settle time.

**What it costs.** The floor of a large pod's failover is 250 ms and not 200. Pods without a hub have no head start, and are unchanged.

## What was behind it

With that much room, each remaining slow epoch had a cause of its own. We kept the trace of every run and read the bad ones.

| What we saw | Cause | Change |
|---|---|---|
| Failover of 415 and 385 ms after a fault 145 ms before a tick | The roll call gave up at 47 ms, before the hub had told everyone, and the rest waited an epoch | It gives up at 82 ms: 379 and 269 |
| The hub took 45 ms to tell 130 leaders, against 7 | Those told first began their heavy seals, and took its core | A summary says how long the hub needs for the others, and seals wait that long (a56c184) |
| Failover of 431 ms, with every epoch on time | A leader that was only short of CPU was replaced, and its successor sealed before it had any news of the pod | A new leader waits three pulses for the hub, and not under one (1429646) |
| The second and the fourth fault of a run were the worst: 177 to 295 ms | Two heavy seals earn a checkpoint, so all 1,000 groups wrote one at the same moment | In a large pod groups take turns, over 16 epochs. Then 134 to 187 |
| A calm epoch of 184 ms, about a second after a fault | A rescuer had lost its place as speaker at home. Nobody listened to it any more, so the hub named no leader for the cell that it held | Speakers pass on their cell-mates' rescues, and followers subscribe to the rescuer |
| **32 violations: epochs sealed 3 ms before their tick** | A restarted process lost its core between reading the monotonic and the wall clock. The old wait for the hub had hidden it | The two are read at one moment (ae48b21). Any pod could have had this |
| 50 takeovers and 21,525 needless failovers in a calm pod | The whole VM had stood still for 100 ms. Whoever woke first found the others silent, and samples that had waited set some clocks back | One who has overslept suspects nobody for three pulses. A clock is set back only on evidence that lasts two timeouts (81f6771) |

The last change also makes a pod wait three pulses longer for a speaker while a quarter of its processes are dead, and for three seconds after. With
every core taken for 70 ms once a second, one run of 12 s each way, missed epochs went from 7 to 2, ballots from 3,105 to 1,315, and needless failovers from
8,733 to 217. A second mass fault in that time settles up to 50 ms later, and still in time in the simulator.

## The return of the dead

Then the slowest epochs were no longer the fault's. To undo it the bench kills the 501 stopped programs, and their 4,000 threads all need a core at once. For
200 ms half of the machine is in the kernel, much of it spinning on the list of tasks with interrupts off. The living are late, so the roll call waits its
whole 82 ms, and then the seals are slow too. Killing them a few at a time would hide this, and we did not: it is the test.

| The slowest epoch of each return, in ms | |
|---|---|
| As it was | 173, 94, 244, 82, 144, 94 |
| The six threads of a process that hardly run are given low priority. Never committed | 188, 94, 969, 117, 256, 180 |
| As it was, four returns a run | 133, 55, 168, 505, 135, 129, 159, 274 |
| **No waiting for the roll call while a quarter are dead** (8304ad6) | 88, 132, 66, 96, 88, 74, 62, 113 |

The price is a further mass fault in that time: when we tried it for three seconds after the return as well, three of eight such faults took 467 to 480 ms to fail over. So the
rule holds only while the many are dead, not in their first three epochs, and only on a machine with over 16 servers to a core. On separate machines the dead take nobody's cores.

## Wrong guesses

- We took the 184 ms epochs for the kernel's doing, as we had once before. That they came at the same *epoch* of two runs should have told us.
- We took the bad fourth fault for the bench's own measuring of memory at the end of a run.
- A `pause` of 250 servers in the middle of the restarts was meant to stand in for a stall. It showed no difference between versions, and we could not explain
  its failover times of over a second, so we used a real-time loop on every core instead.

## What is left

This is as it stood then. [Lost speakers](bugs/seals-on-time-and-watchers-late.md) and [a mass restart](mass-restart.md) take up both matters.

On [50 VMs](real-machines.md) the head start made calm epochs, returns and a fault 75 ms before a tick better. But the epoch of a fault 5 ms before a tick settled 32 to 88 ms later than without it,
in three runs of three, and was missed. We thought that those who rest look at their leader too late. That was wrong: [the hub lost track of new speakers](bugs/seals-on-time-and-watchers-late.md).

**The return still costs epochs**: in one full run of five on the EPYC VM, and three of four on the Xeon. In the one that we traced, almost no process of the pod ran for 90 ms as the kills began, a few
stood still for 150, and one watcher got nothing for half a second. Waiting nine pulses for a speaker in a shaken pod, and not three, was worse: 4 missed epochs in two runs of five faults against none,
and failovers of 500 ms. What we would try next is fewer threads in a process. Each of its eight takes the kernel's lock on the list of tasks as it ends.

Twice before, during a return, some watchers were over 0.9 s behind, once although their servers had the epochs. That was in the run with low priorities, which may be why; we did not find out.
A stall of 70 ms *inside* the fault's epoch, or while 501 processes restart, still costs an epoch. The hub's own cell is then always the last, because one
process has both jobs and gets no more than a fair share of a core.
