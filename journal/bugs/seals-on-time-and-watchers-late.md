# Seals on time, and watchers late

*Superseded by [early failover and one failure detector](../failure-detector.md).*

**Problem.** With 1,000 servers on 50 VMs, a mass fault 5 ms before a tick missed its epoch [four times of four](../real-machines.md#both-pods-again-after-the-head-start).
We had guessed that those who rest notice a dead leader too late. That was not it: in three traced faults of four the last group sealed in time, and clients had it 150 ms or more later. There were two other causes.

## The hub lost track of new speakers

All our sweeps in the simulator had timed the *seals*. With a watcher on a process that survives, the first sweep showed the fault.

A speaker that is about to seal promises another summary, so its cell is overdue in less than a beat. The hub then asks the whole cell, and a member answers, naming the dead speaker.
That counts as news of the cell. The dead speaker had been heard within the last beat, so it still counted as answering, and the hub subscribed to nobody else. When the successor
called, the hub ignored it, for the cell had just been heard. So the hub named a dead leader until the cell was overdue again, 150 ms later, and the next roll call waited for it too.

The simulator killed half of 128 servers, with messages taking 0.75 to 1.5 ms. This is when a watcher had the whole epoch, as the median and the worst of 40 seeds.

| | 30 ms before a tick | 5 ms before | 10 ms after: a watcher that moves 100 ms later |
|---|---|---|---|
| As it was. The last seal came by 122 ms | 184, 202 ms | 184, 201 ms | 128, 180 ms |
| Give up on a speaker that is overdue | 101, 122 | 79, 123 | 128, 180 |
| A new speaker greets the hub with a summary | 103, 122 | 79, 122 | 120, 181 |
| **Both** (f7b1f6f) | 101, 122 | 79, 122 | 120, 181 |

Either would do there. The greeting also helps after the tick, where the 90th percentile fell from 179 to 127 ms. But it is one datagram, which may be lost, so we kept both. Neither costs
anything in a calm pod. `RareBeats.WatchersFindTheNewLeadersInTime` fails without both, and no test fails without the first alone.

We also built a hub that subscribes to every new follower that routes no calls. It did as well before the tick, but missed a speaker that does route calls, and
1,000 servers that watch their own shards could all become such followers at once. It was never committed.

## Names were looked up too late

On VMs that first change took the fault's epoch from 318, 336, 315 and 351 ms to 212, 204, 175 and 291: still missed. A trace of every process showed **51 to 66 rescues in each fault**, where
about one is to be expected. Cells with live members were not answering, and new speakers found a live hub silent.

The servers had names. A name was looked up when its peer was first needed, and a signal that found no address was dropped. Then the *answer* was dropped, for the same reason at the other end. Each loss cost 25 ms or more,
and a failover is nearly all first contacts. A dial lost 10 ms the same way. And each lookup took a thread and about 1 ms of CPU, for each peer and not for each machine. On one machine
addresses are numbers, and the simulator has none.

| Option | |
|---|---|
| Tell operators to use numbers | Names are how a replaced machine is found |
| Hold a signal until its lookup ends | A failover would still wait for a name server, which may have lost power with the rest |
| **Look up every name at the start, on one thread** (c88f12e) | Built. Six traced faults then had three rescues in all |

It costs one lookup for each machine whenever a process starts, 5 ms apart. In a pod of 1,000 machines that would take over 5 s, and until then a first signal can be lost as before.

## Old and new, in turn

One set of 50 VMs, a fresh pod for each run, and four seeds that had not been used in tracing. Each seed killed the same 501 processes under both programs, six times in 60 s, for 3 s.
Old is 57c721f. New is 4062ea2 without b6647b1, which is for packed machines, and in the first seed also without the changes to the threads. No run had a violation.

| The fault, before a tick | Faults | Its epoch: old | New | Failover: old | New |
|---|---|---|---|---|---|
| 5 ms | 8 | 170 to **285** ms | 99 to 167 ms | 267 to 362 ms | 247 to 339 ms |
| 30 ms | 4 | **206** to **297** | 93 to 170 | 299 to 344 | 269 to 365 |
| 50 ms | 4 | 136 to **201** | 111 to 123 | 303 to 337 | 283 to 323 |
| 75 ms | 4 | 135 to 182 | 94 to 123 | 219 to 352 | 169 to 198 |
| 145 ms | 4 | 120 to 139 | 106 to 115 | 265 to 383 | 251 to 260 |
| Missed epochs, of 1,200 | | **13** | **1** | | |

The one, of 330 ms, came with no fault, while one VM's round trips took up to 110 ms. The worst failover followed it at once. With the hub's change alone, one run missed two epochs, both where the hub died.

These VMs were better than those on which failover took 523 ms: their hosts stole 2 to 5 cores and not 10 to 14, and the old programs stayed under 400 ms here too. On the VMs of the first trace they took
up to 462 ms. **We have not run the final programs on a bad set.**

## What is left

- When the hub dies too, new leaders wait for the next one until 120 ms after the tick. That is now the slow case.
- If all of the first cell dies, the hub's successor can be found late. By our reading of one trace, deaths that are known by then add [grace](../head-start.md) to the wait for a speaker that was never heard. One simulated fault in about 70, 145 ms before a tick, failed over an epoch later so.
- The 453 ms that one machine showed for faults 50 and 145 ms before a tick was not reproduced. The hub's lost speakers delayed the next roll call, so they may have been part of it.
