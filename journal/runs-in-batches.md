# Starting 1,000 storage daemons

## The problem

A pod of 1,000 servers with storage daemons gave no report within 100 s. Each daemon's process asked every group's leader to begin its run. With 250 groups that needs 125,000 connections.
Then each asked the fan-out caches for its tenures in that epoch. A slice's cache fetches every server's share, so one daemon's restart had every leader list its whole table.

## The rules

1. A run is told of no epoch that an earlier run of its server may have been told of. So the leader must confirm that it leads, and read how far its log is in force, **after** the earlier runs' watches have ended.
2. The seal of the run's first epoch ends the server's earlier tenures. So the request that is answered must have named that server, in that group.
3. Without a fault, a run begins once in each group that it names, and in no other. A second beginning is safe, but it makes the daemon fence all its shards again.
4. A run that has to wait, as one on a blank machine may, holds up no run on the pod's other machines.

`RunWatchers` checks the first two in the simulator, with fan-out caches on half of its seeds. `tests/sim/runs_in_batches_test.cc` and `BlankRunBehindCaches` check the others.

## The design

A beginning is a topic like any other, and goes up through the cell's cache and the slice's. Each joins requests into a batch, and closes the batch when it first passes it on.
That is the rule which the caches already had for the newest epoch, and it gives rules 1 and 2. A slice's cache sends at most one batch in a quarter of an epoch, or in half a timeout if that is shorter.
The leader's answer lists the tenures of just those servers, so no whole table is fetched.

A subscription may cross the delivery that answers it. So a cache keeps a beginning's answer until a subscription no longer asks for it. That gives rule 3.

For rule 4, only runs whose machines have the same number share a batch. All of a pod's first machines have the number 0. Machines that came with one change of the map may still wait for each other.

| Not chosen | Why |
|---|---|
| The cell's leader asks the groups' leaders itself | 6,000 further connections, and a second way round silent caches |
| A leader remembers which runs it has begun, and ignores repeats | A run whose first answer was lost would begin in the middle of a tenure, which the oracle forbids |
| The answer names the runs that it has left out | It would let all machines share batches, but each run that waits would have to poll |

**The gain by itself.** Two runs of 1,000 servers with 48 groups differed only in whether each process asked the leaders itself. Without batches the bench began to measure at about epoch 162, and with them at about epoch 17.
So the start took 29 s less. The VM's host withheld 71 and 120 s of CPU in those runs.

**Connections.** In a simulated pod of 1,000, beginning opens no connection that following the shards does not need. A follower has one, and a cell's leader at most 20.
**The 12 caches of the slices still have one for each cell,** 125 in all, so those do grow with the pod. A third level would bound them, and add a hop to every failover.
A leader also still has a connection to each process that passes it a client's call, a release or a change of sets.

## Lost subscriptions

A subscription that was lost was repeated only three timeouts after the next tick. Now a cache that a process has not heard of lately sends a receipt, and the process repeats its subscription after a beat, and then at doubling gaps.
A receipt for every subscription would add about half to the messages of a calm pod. Instead, a cache that gets no subscription within a beat of its delivery sends an empty one, which draws another. That covers a lost delivery too.

In the simulator, with a beat of 25 ms and a timeout of 125, either loss made an epoch 375 ms late. It now costs less than two beats.
No real run has shown that gain. One without receipts and reminders took 1,226 ms at 1,000 servers, with 54 s stolen, which says nothing beside the calmer runs below.

## A wrong guess: the connections were not all

With 48 groups the pod still gave no report in 65 s, and nor did it with batches as well. A profile of its first 40 s, in which all 32 cores were busy, showed two more causes.

| Cause | Core-seconds | Now |
|---|---|---|
| The bench's stand-in daemons. Each read every server's files, and searched `/proc` for the pod's programs | 293, with all else that they and the bench did | Each reads its own server's files |
| Every step of every process looked at all servers, to see whether the cold start was over | 37, and its set's upkeep | It looks after news, or once a beat |

The first was a fault of the bench, and cost a real pod nothing. These two were mended together with columns on `Serve`, so no run shows which of the three lets the pod start.

## Where the time goes now

These are runs of 11 s on a 32-core VM, with all of the above and a draft of the columns. Half of the processes and one more go silent, and restart 3 s later. None had a violation.

| Servers | Timeout | Every daemon knows, ms | Target | Missed epochs | Needless failovers | Stolen, s |
|---|---|---|---|---|---|---|
| 250 | 81 | 165 | 141 | 2, at the restart | 0 | 2.8 |
| 500 | 130 | 331 | 230 | 15, of which 14 at the restart | 4,147 | 13.3 |
| 1,000, under a profiler | 260 | 813 | 410 | 17, of which 13 after the restart | 0 | 13.6 |
| 1,000 | 260 | 802 | 410 | 5, of which 1 after the restart | 0 | 6.0 |

**On a host that withheld 120 s, and again 71, the pod of 1,000 started and failed over, but the run had not ended at its limit of 55 s.** Its last progress came just before the 501 restarted. The run without receipts, at 54 s, did end.
So overload still feeds itself, and these runs cannot show whether repeated subscriptions add to it.

**On a calm host the pod of 1,000 now serves about 8 s after its launch, and misses its target for failover.** All 32 cores are busy from 100 ms after the fault until every daemon knows. These are its cores in the profiled run:

| Who | Calm | Until the timeout | In the next 260 ms | In the 3 s after the restart |
|---|---|---|---|---|
| The processes' main threads | 5.0 | 15.2 | 20.0 | 18.3 |
| of which sleeping, waking and polling | 1.0 | 4.4 | 2.6 | 2.4 |
| of which leading groups | 0.4 | 0.8 | 3.6 | 2.8 |
| of which taking pages and telling daemons | 0.2 | 0.5 | 3.3 | 1.1 |
| of which rounds | | 1.4 | 1.4 | 1.6 |
| The bench and its daemons | 2.3 | 3.7 | 4.5 | 4.7 |
| Memory hosts | 1.5 | 3.7 | 2.5 | 3.1 |
| gRPC threads | 1.2 | 0.9 | 2.7 | 2.0 |
| Pulses | 1.4 | 1.5 | 1.7 | 2.1 |

The target leaves 150 ms after the timeout, which is 4.8 core-seconds. The pod takes about 17. No part has over a sixth of that, so no one change closes the gap.
The 48 leaders get only 3.6 cores between them, since they share the machine with a thousand other threads that are ready to run. On separate machines they would not.

**Not done: letting only a cell's heir probe and dial.** Greeting and opening links take about 1.4 cores until the timeout, which is a twentieth of that window's work.
The next things to look at are why the first epoch after the fault is late, and what it costs to start a process.
