# Overload fed itself

**Showed.** Processes that were late asked more of their memories. Each late leader cost eight takeovers, which made its successor late, until healthy servers lost their shards.

**Cause.** Beats never slowed down, every missed beat made seven cell-mates ask a host, and nothing learnt from a needless takeover or a wrong suspicion.

**Fix.** The rules are the same for every size. A beat that is over half a period late counts as the next one too. A host is asked about an exit only once a probe is ignored.
Each needless takeover doubles the cell's patience with its leader (`Grace`). A wrong suspicion of a cell-mate slows the judges' clocks as a wrong verdict does, and both fade over eight timeouts.
These were judged in the simulator. On real processes they were not enough: three runs of `thousand` at ffbb91a5 took 7,541, 383 and 13,300 shards from healthy servers,
against 5,605, 0 and 0 at 2d14155 ([figures](../figures-of-0.3.0.md#what-the-fixes-of-030-cost)). Most epochs were missed while 501 processes restarted, and the pod took a sixth more CPU.

**Test.** `Starved.ProcessesThatAreLateAskLessOfTheirMemories`, which is the test of the old brake, unchanged. `Duels.EndAfterOneNeedlessTakeoverWhichACalmForgets`, `Duels.StallsThatGrowBeyondTheTimeoutMoveNoShard`.
The test of the README's bench no longer claims most of the cores.

**Cost.** While a cell's processes keep stalling, a verdict there takes up to about three timeouts, and a dead leader's successor waits up to four more. An exit that closes no connection is found one `reply_wait` later.

## The restart of 501

**Found** by runs of `thousand` on an idle machine, and by the logs of its servers.

**Cause.** Each restart set off waves of gossip through the whole pod. That work filled the cores, so the restarts took twice as long, and more waves went out for the same news.
The leaders, who do most of it, stood still for a timeout. Their judges had little to do and were on time, and so no brake came on until shards had moved.

**Fix.** A process that hears of more than 16 restarts within a few timeouts runs its clock slow, by up to four times. Waves, records of returns, takeovers and verdicts all go by that clock.

Three smaller faults were mended with it.

- A process that has just started is sent the whole view, which at this size is six datagrams. Until the sender has its cookie, only the last four are repeated, or only the last if the sender knew an earlier run.
  So a new leader took servers for dead that had been back for seconds, and those were always among the first 370. Such a view now goes over a connection too, and up to 24 datagrams wait for a first cookie.
- The news of [who has proposals waiting](timely-proposal-loses-its-turn.md) woke eight processes each time. It now waits for their next step.
- When a process that was dead already was killed, its cell-mates asked all their hosts about exits, six times over.

**Test.** `MassRestart.*`, `Newcomer.IsToldOfALargePodOverAConnectionToo`, `SignalGuardTest.NewsOfEveryServerArrivesWholeThoughItIsTheFirst`. No test holds the waking.

**Cost.** During a mass restart, and for up to 11 timeouts after it, a death is acted on up to four times later. In the simulator, with 1,000 servers, a second fault straight after the restart took 1,240 ms, and one 3 s later 270.
A shard that had no live candidate waits up to 1,170 ms for one that returns. A pod that restarts 16 processes or fewer at a time pays nothing.

## Figures

All are from 32-vCPU EPYC VMs that ran nothing else. No run had a violation, and none is left out. *Late* counts the missed epochs whose ticks were not within a second of a fault, or of the start of a restart.
*Waited* is how long the VM's CPUs waited for their host. For seeds 21 to 23 it includes the run of a smaller pod that followed.

| `thousand` | Seed | Missed | Late | Needless | Worst failover, ms | Ballots | Cores | Waited, s |
|---|---|---|---|---|---|---|---|---|
| With the fix, on 38e72e50 | 11 | 11 | 0 | 0 | 570 | 1,280 | 15.1 | 38 |
| | 12 | 3 | 0 | 0 | 525 | 976 | 14.5 | 17 |
| | 13 | 10 | 0 | 0 | 608 | 1,224 | 15.0 | 29 |
| | 14 | 7 | 0 | 0 | 592 | 1,064 | 14.7 | 18 |
| | 15 | 7 | 0 | 0 | 626 | 1,136 | 15.2 | 9 |
| | 16 | 7 | 0 | 0 | 546 | 1,368 | 14.5 | 4 |
| With the fix, on 2f32a61a | 21 | 6 | 0 | 0 | 644 | 1,048 | 14.5 | 14 |
| | 22 | 17 | **5** | 0 | 798 | 1,440 | 15.0 | 33 |
| | 23 | 53 | **over 20** | **149,403** | 1,246 | 1,584 | 17.5 | **239** |
| 2f32a61a without it, in turn with those | 21 | 26 | 20 | 2,051 | 567 | 2,688 | 16.6 | 16 |
| | 22 | 54 | over 30 | 73,947 | 665 | 4,456 | 18.7 | 50 |
| | 23 | 39 | over 20 | 6,650 | 553 | 3,225 | 16.5 | 7 |

The rule was chosen by one run of each option, in a `thousand` of 20 s whose faults last 3 s and are 10 s apart. The view was still being lost then, and a new process counted every server that it heard of as a restart.

| Option | Missed | Needless | A restart took, s | Its datagrams, in 3 s | Failovers, ms |
|---|---|---|---|---|---|
| As it was | 41 | 26,688 | 3.9, 4.3 | 285,000, 351,000 | 559, 1,047 |
| Without the waking and the asking | 25 | 7,777 | 3.6, 4.1 | 267,000, 400,000 | 566, 444 |
| **And a clock up to 4 times slow** | 5 | 0 | 1.7, 1.8 | 98,000, 104,000 | 1,421, 617 |
| The same, but gossip at its usual pace | 8 | 7 | 2.5, 2.8 | 224,000, 244,000 | 544, 1,297 |
| Up to 8 times slow | 11 | 0 | 1.5, 1.4 | 87,000, 85,000 | 4,819, 729 |
| The same, but gossip at its usual pace | 24 | 5 | 2.1, 2.3 | 195,000, 210,000 | 5,414, 5,497 |

## The groups came home too soon

**Found** by logging every takeover in three more runs. Two of them missed three epochs that were over a second after a restart began, each just after one takeover that followed no suspicion.

**Cause.** About every other fault of 501 kills a whole cell. Its first member to return took the groups back from their rescuer at once. It had just found that its cell-mates had exited, and so doubted everyone,
and it [held its first seal](late-proposer-loses-its-turn-in-a-mass-fault.md) for a whole timeout. At this size that is longer than an epoch.

**Fix.** A member that has just started leaves its groups to a working rescuer for eight timeouts. They go by its own clock, so in a mass restart they last until that is over.

**Test.** `Newcomer.TakesItsGroupsBackFromARescuerWithoutHoldingASealUp`, `Script.rescue`.

**Cost.** A rescuer carries a cell for that much longer: half a second with a timeout of 56 ms, and about five in `thousand`. If it dies or is unfit, the member does not wait.

| `thousand` | Seed | Missed | Late | Needless | Worst failover, ms | Ballots | Waited, s |
|---|---|---|---|---|---|---|---|
| Before | 9801 | 8 | 0 | 0 | 640 | 1,288 | 15 |
| | 9802 | 11 | **1** | 0 | 557 | 1,104 | 4 |
| | 9803 | 9 | **2** | 0 | 598 | 1,224 | 5 |
| After | 9811 | 5 | 0 | 0 | 628 | 1,080 | 13 |
| | 9812 | 5 | 0 | 0 | 544 | 1,104 | 5 |
| | 9813 | 3 | 0 | 0 | 465 | 848 | 3 |
| | 9814 | 4 | 0 | 0 | 499 | 992 | 2 |
| | 9815 | 4 | 0 | 0 | 519 | 1,016 | 1 |
| | 9816 | 5 | 0 | 0 | 537 | 1,128 | 1 |

The two series ran on two VMs, with the logging compiled in. Those six runs had seven such handovers, and none missed an epoch.

## Still open

`tests/defects/overload-feeds-itself` is expected to fail. It now counts missed epochs too.

- A fault of 501 misses one to five epochs on a quiet host, since suspicion alone takes 130 ms at this size.
- A restart begins with the killing of 501 stopped processes, before anyone has heard of a new run. No brake is on yet. In seed 22 that restart cost 328 ballots, and epochs until 1.4 s after it began, and two more near its end.
- Nothing warns of a host that takes the CPUs away. In seed 23 healthy servers were first buried 2 s into the run, long before any fault. That the host was the cause is inferred from its waiting time.

## In 0.5.0

Three more things that fed overload are mended: [the wait for a dead leader](margin-waits-for-a-dead-leader.md), and [lost attaches and the traffic under congestion](large-pod-keeps-its-network-congested.md).
d9f2a862 took turns with a commit that had these, among other fixes, on an idle 32-core VM. The seeds were 61001 to 61003. No run had a violation or a needless failover.

| Scenario | | Missed epochs | Worst settle, ms | Worst failover, ms | By a watch | Ballots | Stolen, s |
|---|---|---|---|---|---|---|---|
| `thousand`, 19 s | Before | 1, 1, 2 | 383, 370, 378 | 456, 352, 502 | 387, 386, 426 | 136, 118, 140 | 2.9, 0.6, 5.9 |
| | After | 1, 1, 0 | 248, 250, 198 | 443, 380, 350 | 395, 379, 351 | 136, 118, 140 | 0.9, 1.6, 2.4 |
| `dense`, 10 s | Before | 0, 0, 0 | 168, 147, 168 | 136, 126, 127 | 172, 151, 173 | 72, 104, 56 | 0.3, 0.2, 0.5 |
| | After | 0, **1**, 0 | 162, 232, 148 | 128, 143, 122 | 167, 236, 152 | 72, 104, 56 | 0.7, 3.9, 0.4 |

In `thousand` only the epochs at the fault are missed, and none in the restart of 501.

`dense` missed the epoch that ticks 5 ms after its first fault, in the one run from which the host took 3.9 s. That run had as many ballots as its twin, so there was no duel, and no verdict was wrong.
In every run the worst settle ends within 5 ms of the plain watches' failover, which has to list 2.6 million moves. We take it for slowness, with 30 to 50 ms to spare on a quiet machine. We did not trace its steps.

**Not done.** Nothing new keeps healthy servers' shards when the host takes the CPUs away, and the script was not run again. Three sightings have no new evidence: a successor that sealed nothing for 3 s at a load of 110,
`daemon_late` among 48 daemons in one program, and the collapse of `flood` on a busy machine. We saw one `daemon_late`, undone after 32 ms, in a run from which the host took 236 s.

## In 0.6.0

Wrong verdicts on storage daemons, and five loops in the return of a dense pod, are [traced and mended in part](../giving-way.md). The bug stays open: a full run of `dense-rack` still misses epochs, and its leaders fall behind. The script was not run again.
