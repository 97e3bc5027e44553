# 1,000 servers on one machine

Under [one failure detector](failure-detector.md), `thousand` failed over in 520 to 601 ms, missed 6 to 9 epochs, and once moved 45,864 shards needlessly. The aim was 250 ms and no missed epoch.
**The aim is still missed, and a cascade of suspicion still happens.** A first fault now takes about 350 to 500 ms, and the return of 501 servers costs an eighth of the records that it did.

## How it was measured

The runs are of a shorter `thousand`: 11 s, with faults at 2 and 7.1 s that last 2.5 s each. So the second fault comes 2.6 s after 501 processes began to restart, and not 12 s.
The daemons had temporary counters, and switches for each option. There were two series of 18 runs, each on an idle 32-core EPYC VM. **A row is one run or two, and runs differ by more than most options do.**
So the counts of work can be trusted, and the times hardly. In all 36 there was no violation, and no epoch took over 30 ms in the calm before the first fault.

## The bottleneck

The beats alone take about 14 of the 32 cores. From the first suspicion, 80 ms after the fault, the machine is full, so every round trip waits its turn for a core. A takeover that needs 20 to 40 ms before the verdicts
needs 100 to 200 among them. `perf record -a -g`, on a busy machine, gave these shares of the processes' time. The memory hosts used a third as much again.

| Work | 100 to 1,000 ms after the fault | While the 501 come back |
|---|---|---|
| Gossip and probes: sending, signing, decoding and merging | 26% | 23% |
| Looking for failovers | 11% | 10% |
| Making seals | 4% | 4% |
| Waking others and being woken | 9% | 8% |

The first two **grow to fill whatever is free**. Every change of the view made each of 1,000 groups go through its 5,208 shards, and each leader tell 17 listeners. While 501 servers start, the view changes all the time.
And a late reply makes more work: a cell that does not answer within 15 ms seems to need rescue, which takes eight new connections. One fault began dozens of rescues, and at worst 338, where on average half a cell has lost all its members.

## The first series

The pace is a beat of 52 ms and a timeout of 175, unless a row says otherwise. Records and datagrams are those of the 1.4 s after the restart began.

| Option | Failover, ms | Missed | Needless | Records | Datagrams of news |
|---|---|---|---|---|---|
| As it was | 360, 401 | 5 | 0 | 63,000 | 114,000 |
| **Look only when a failover can be due, and let returns share a record** (74981fc) | 499, 458 | 3 | 2 | **8,000** | 135,000 |
| **And send each wave to one scale of the ring** (dd2eab1) | 404, 466 | 2 | 0 | 7,500 | **75,000** |
| And half as many waves | 470, 434 | 3 | 5 | 6,600 | 41,000 |
| Or wait 45 ms for more verdicts, and as long between records | 401, 404 | 2 | 20 | 7,400 | 76,000 |
| Both of those | 370, 721 | 3 | 5,686 | 6,000 | 40,000 |
| Both, with a quarter of the waves | 436, 888 | 5 | 72,509 | 5,300 | 23,000 |
| Both, and suspect after 1.8 beats and not 2.5 | 399, 430 | 6 | 72,377 | 8,300 | 42,000 |
| Both, at 52 and 230 ms | 476, 370 | 1 | 0 | 3,700 | 37,000 |
| Both, at 40 and 220 ms | 384, 412 | 1 | 0 | 4,200 | 51,000 |
| Both, at 35 and 130 ms | 345, 761 | 5 | 1,024 | 11,500 | 54,000 |

**Returns share a record.** With three candidates and half of the servers dead, an eighth of the shards have no primary, so each server that comes back has some to take in nearly every group.
`Eligibility` works out once for a process who may be a primary, and counts returns apart from deaths. Suspicion and changes of leader now cause no look at all. The price is that a return which follows another waits for the next look.
In this series that was a timeout. It is now the time to suspicion, since [a timeout was too long](timed-simulation.md#the-tails-of-660000-seeds).

**One scale at a time.** News needs one hop at each of the ring's three scales, in any order. The first news after a calm still goes to all, and a pod of six cells has only one scale, so nothing changes for it.
The same commit stops scanning the view at every beat when nothing has changed, which was 5% of the processes' time in calm, and puts off dialling new neighbours until the fault is over.

**Slower gossip was a wrong guess.** It saves datagrams, but the worst runs all had it, and it would slow a small pod too. Longer waits for verdicts saved few records and no time.

## The second series

This was on another VM, with the two commits above, and with a quicker rescuer and clients that leave a silent server sooner. Everything took 15 to 30% more CPU, and **second faults were far worse**.
Whether that is the VM or the code is not known.

| Beat and timeout, ms | Option | First fault, ms | Second fault | Missed | Needless |
|---|---|---|---|---|---|
| 52, 175 | | 455, 422 | **7,387, 6,331** | 29, 15 | 23,990, 11,836 |
| 52, 175 | Patient probes | 498 | **6,082** | 14 | 8,292 |
| 44, 220 | | 481, 503 | **5,299, 2,387** | 9, 12 | 0, 8,168 |
| 44, 220 | **Patient probes** (9c31e85) | 385, 354 | **2,253**, 385 | 10, 3 | 11,371, 0 |
| 44, 220 | The same, with whole waves | 347, 463 | 423, **1,615** | 9, 9 | 2,972, 1,092 |
| 44, 220 | The same, and cell-mates hear only every third wave | 359, 357 | 394, 573 | 2, 7 | 0, 12,398 |
| 44, 220 | The same, with half the waves and twice the wait for verdicts | 369, 358 | 594, 394 | 11, 8 | 31,280, 221,444 |
| 35, 220 | Patient probes | 494, 479 | **1,506, 1,389** | 19, 20 | 7,250, 260 |
| 52, 240 | | 390 | 405 | 5 | 1 |
| 52, 240 | Patient probes | 455, 403 | **1,110, 1,840** | 6, 4 | 300, 7,668 |

**Patient probes.** A leader probes no further back than the first cell that answers, and waits for twice the slowest recent round trip, up to half of the suspicion. At 44 and 220 ms a first fault then took
58,000 datagrams and not 90,000, and began 5 and 14 rescues and not 35 and 32. The price is one more wait for a reply, if a run of cells dies just after the nearest has answered.

**The numbers.** More beats are worse, since they take the cores that a fault needs. A longer timeout is better, and costs a first fault nothing that these runs can show, because the takeovers are over before the verdicts come.
So `choose_tuning` keeps the beat, and gives a timeout at least five of them, as a pod on separate machines has (717bd40). That is 260 ms here, which by itself puts 250 out of reach.
Nothing changes below 11.5 servers to a core. **260 itself was not timed:** 230 and 240 were.

## Left open

The brakes that the first two items lack [were added later](bugs/overload-feeds-itself.md).

- **The cascade.** When cores are short it is the leaders who are late. Each that is suspected costs eight takeovers, which make its successor late. With 256 servers on 6 cores, which is a third more than
  the pace is meant for, the restart of 129 missed 19 epochs of 40 in five runs of five at 52 and 175 ms, and 8 to 17 at 52 and 240 with patient probes. Once, with other programs taking half of the machine,
  1,000 servers at the old commit did not recover in 70 s. The beats never slow down, whatever else does.
- A wrong *suspicion* of a leader could stretch the judge's waits, as a wrong verdict does. For its own cell that gave 9 to 13 missed epochs and at most 5,039 needless failovers in those runs, against 17,292. It was not kept,
  since it would slow real verdicts wherever leaders stall.
- The same for any leader in the pod missed 15 to 27 epochs, and was not kept either. Its first five runs had the violations that are discussed below, **whose cause is likely but not proven.**
- Why a second fault can leave a shard without a primary for seconds is not known. A verdict that is lost with its datagrams is made good only by the slow round of the whole view, which takes 6 s at this size.
- A fault just before a tick misses that epoch: the leader is suspected after up to 130 ms, and the takeover, the routes and the watchers' new connections take over 100 more.
- A seal that falls among the verdicts ranks a suspect with a server that is merely unheard, so some shards move twice.
- Spreading the checkpoints was not tried, since none fell within a fault in these runs. Nothing here was timed on separate machines.

## Violations that did not come again

Five pods of 256 servers ran side by side, on 6 cores each, with the option by which any wrong suspicion of a leader slows a process's clock. **Each reported 15,000 to 36,000 violations, and only the counts were kept.**
A slow detector must never cause a wrong answer, so this was either a fault of the pod or a false alarm.

The counts say two things. *Progress* can be broken only nine times by a group, or 2,304 times in all, so these were not merely true findings about a starved pod. And five pods of five had them, while no other option
that was run in this way had any. So either the option causes them nearly always, or something happened to the whole machine. Each guess was tried with the same code, scenario and pace:

| Guess | Trial | Runs | Violations |
|---|---|---|---|
| The option, or pods that mix | The same five side by side, with the same seeds, on an idle 32-core EPYC VM | 15 | 0 |
| The option, when starved | One pod on 6 or 8 cores of a busy machine | 3, after 12 earlier ones | 0 |
| A slow clock | Every process's clock 16 times slow, or jumping among 1 to 16 times every 300 ms | 3 | 0 |
| The same | The jumping clock in the simulator | 600 seeds | No wrong answer. 45 were late or left a call unanswered, as such timers must |
| The machine stood still | The bench and its pod stopped together for 2 s | 2 | 0 |
| **The wall clock was stepped** | Forward by 30, 100, 250 and 1,000 ms, through `LD_PRELOAD`, near the start of the measured time; and by 300 ms in the middle | 5 | **4,641, 9,979, 11,291 and 18,370; and 7,038.** Every example was of *tick* |

Epochs tick by the wall clock, so the pod rightly follows a step. The bench turns genesis into its monotonic clock once, and allows its own pod no error. So after a step every seal seems early, and so does each move that it decides.
**That is the only cause found that strikes all pods of a machine at once, and it gives counts of that size.** It is not proven: nobody recorded that VM's clocks, and no such VM has been seen to step.
The repeats also differed in two ways: the temporary counters were off, and no pod of 1,000 had run on the VM before them.

The bench now compares its two clocks at the end, and names a step as an error. The violations are still counted and the run still fails. Following the step would have saved such a run, but the bench cannot know
when each server saw it, and would have had to excuse early seals around it. `tools/measure` now prints which rules were broken and the first error, so a count never again comes without its kind.
