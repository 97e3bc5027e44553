# What separate machines showed

*Partly superseded. [Early failover and one failure detector](failure-detector.md) replaced the roll call, the hub and the speakers, and [the memory hosts' clocks](clocks.md) replaced the processes' own.*

**Problem.** On one machine all processes share a clock, a round trip is microseconds, bytes are
free, and names are never looked up. Anything that leans on one of those passes every test there.
[Another entry](real-machines-before-the-redesign.md) has the hardware and the figures. Safety held from the
first run. What broke was time, and what the pod says about itself.

## The scrubs kept step

Three times in the first run, an epoch was slow some 2 s after a mass fault that was already over: 75,
226 and 56 ms, with no shard moved. The first guess was checkpoints, since a failover writes a large record.
But those come by volume, and this came by the clock. Four constants are 2 s: a ping's timeout, a dial's
patience, an interest in a cell, and the scrub's pause.

It was the scrub. Each group reads 128 KiB from each of its memories every 2 s, counted from the takeover. A
survivor takes 48 groups at one tick, and 2 s is exactly ten epochs. So it asked for 30 MB at once, just at
a tick. Through shared memory nobody had noticed.

| Option | |
|---|---|
| Read less at a time | Slows the scrub, and keeps the burst |
| One scrub at a time in each process | Right, but couples groups that share nothing now |
| **Start each scrub at its own offset** | Chosen: five lines, in `bb48e8a` |

Only the last was built. With the same faults again, none of the three slow epochs came back.

## A healthy pod was reported as critical

`tenure status` showed 8 to 26 of 48 groups without a leader, different ones each time, while the bench
missed nothing. `tenure doctor` called it critical. A process that had not lately asked about a cell sent its
question at once to the cell's first server, which truthfully said that it did not lead. On one machine all
start together, so the first server *is* the leader. Here they started up to 0.3 s apart, and leaders are sticky.

A question now waits until the cell has been heard from or found silent (`6fcf111`). The simulator shows the bug
as soon as a test moves the leaders first.

## Every command took 3 s

The servers' names were in `/etc/hosts`, and no DNS server answered. gRPC's own resolver finds the IPv4 address
in the file, and still waits for DNS to deny an IPv6 one. `tenure status` took 3.05 s, and 0.04 s with the system's
resolver. Most likely it also caused reads of up to 680 ms in the bench, which we first took for lost packets. DNS is likely to be
down just when an operator needs `doctor`, so `tenure` now chooses the system's resolver (`1970d7e`). The choice
is for a whole program, so the library leaves it to its user.

## Clocks that are a little wrong cost more than clocks that are very wrong

We expected trouble from a step of 5 s, and there was none: the processes outvote it. But differences of under two
beats are left alone, since a sample may be that old, and then an epoch settles by the slowest clock.

| Spread of the clocks | Median settle time |
|---|---|
| Just set, 5 ms | 10 to 14 ms |
| 14 to 20 ms | 17 to 22 ms |
| About 30 ms | 26 ms |

A fast clock also beats early. The worst failover, 294 ms, was of processes that died 1 ms before a tick and had
already answered its roll call, so the next epoch had to move their shards, and that one took 93 ms. Correcting small differences
would need round trips to be measured. NTP does that already, so we left it.

## One survivor needs about an epoch

With 47 of 48 dead, that epoch settled in 110 to 212 ms over six faults. In the slowest, the survivor led its own cell's groups 50 ms after
the fault, the first of another cell after 130 ms, and the last after 190 ms. It must connect to 40 memories, and load
each group's log since its checkpoint, on two cores that also run the tunnel. We did not find out which of those weighs most, and it
is not fixed.

## Measuring failover from outside

The first recipe was to take the last epoch after the fault in which any shard failed over. It is wrong when
processes come back: shards that had no candidate left get a primary again, and that looks the same. A script, which
`tenure bench --faults` has since replaced, reads the epochs back afterwards, finds the first that gave nothing to a dead process, and takes its time from the
bench's report. So it adds no load while the clock runs. Faults were struck by each machine at an agreed time, corrected for
its clock's offset from the client's.

## An upgrade by accident

Once we restarted the pod with programs whose checkpoints had gained a field. Every group refused, saying that the log made no sense to
this version, and none guessed. But the would-be leaders tried again without a pause, and one wrote 2.4 MB of log in 90 s.

## 1,000 servers kept their own network congested

The first try failed. There were 20 servers on each of 50 VMs, with beats of 12 ms and a timeout of 60. Of 310 epochs 308
were missed, 5% of reads were answered, and the programs took 86 cores, though none of 9.8 million answers broke a promise.

The pod was calm without load. With it, the round trip rose from 1.3 ms to 17, with a tail of seconds, and
takeovers went from 40 a second to over 200 within 8 s. From then on the load no longer mattered. We guessed that the
timeout was merely too short for that network, and restarted with 200 ms. That was wrong, or not all of it: the pod
collapsed with no client at all. Its start was spread over 3 s, on a network that had not yet gone quiet.

| After the second start | |
|---|---|
| Takeovers by one process, at least | 369, 317 and 292 for the three busiest. A cell has 8 groups |
| TCP connections begun, each second by each machine | about 5,000, and 48,000 at most, with some 800 open |
| TCP segments sent, each second by each machine | 100,000 to 170,000, and 10,000 to 24,000 retransmitted |
| Datagrams sent, each second by each machine | 4,000 to 41,000 |

Our reading, which no experiment confirmed, was that three things which each make one failover fast all answer silence with more
traffic. A silent cell is asked whole, and then rescued. A link without an acknowledgement for 120 ms is reset, which
throws away what TCP had learnt about the congestion. And a silent peer is dialled again every 30 ms, for ever. The brake that we had
slows a process whose own beats run late, so it sees a lack of CPU. Here the machines had cores to spare.

What we meant to try first: let dials back off, with one allowance for the whole process; and take no more rescues while the
process's own cell answers slowly. The simulator would need links of limited capacity to show any of this.

Five times a group also said that its log was "damaged on every memory that answers", though nothing had harmed a disk. Its reads had only timed out; [stalls.md](stalls.md#remembering-a-dead-end-or-looking-again) has the mend.

## 1,000 servers again

By then beats came every 100 ms, the hub's summary was one datagram, leaders limited what they admit, and dials backed
off. We cannot say which of those mattered most. On as many VMs of the same kind, the pod held at the first try, and under load a machine sent
16,000 TCP segments a second and retransmitted about one. These are all the runs, in order. None had a violation, in 179 million answers.

| Programs | Run | Missed | Settle: median, worst | Failover | Round trip: p99, worst |
|---|---|---|---|---|---|
| a2a6f90 | calm | 1 of 100 | 44, 222 ms | | 7, 63 ms |
| | faults | 2 of 250 | 40, 319 | 312, 367 ms | 7, 169 |
| | other faults | 15 of 250 | **126**, 527 | 550, 601 | 17, 445 |
| | calm | 0 of 50 | **136**, 182 | | 11, 54 |
| 72deab9 | calm, clocks up to 10 ms off each way | 0 of 50 | **124**, 132 | | 10, 66 |
| With the leeway | the same | 1 of 50 | 59, 228 | | 9, 954 |
| | calm | 0 of 100 | 47, 144 | | 9, 49 |
| | faults | 2 of 250 | 40, 272 | 294, 355 | 8, 25 |
| | other faults | 1 of 250 | 50, 232 | 311, 357 | 8, 68 |
| And a longer roll call | faults | 32 of 250 | 70, 453 | 489, 353 | 20, 283 |
| | other faults | 1 of 250 | 55, 200 | 276, 363 | 10, 73 |
| f9369e4 | calm | 0 of 100 | 39, 110 | | 7, 26 |
| | faults | 0 of 250 | 39, 190 | 290, 346 | 7, 33 |
| | other faults | 3 of 250 | 50, 348 | 287, 356 | 10, 91 |

After the fourth we replaced one VM, from which its host had been stealing up to 3 cores of 8.

### A clock a little fast never answered the roll call

Within four minutes the median settle time tripled, and stayed there with no fault. Two things had changed: hosts were
stealing time from two VMs, and the clocks had drifted 9 ms apart. The number pointed to the clocks, since a roll call gives up after 103 ms.

A beat answered the roll call if it came at most a third of a pulse early, which is 7 ms. With frequent beats that is harmless, for
the next is about to come. With rare ones the next is 100 ms away. And clocks within two pulses are left uncorrected. On
one machine all clocks are the same, and the simulator asks only that epochs be on time, which they were.

To tell the two causes apart we set the clocks wrong on purpose. Every epoch of a fresh pod then took 121 to 132 ms.

| Option | |
|---|---|
| Ask for clocks within 7 ms | NTP gives that, but the pod would triple its settle time without a word when it fails |
| Correct small differences too | Needs round trips to be measured |
| **Let a beat be two pulses earlier, where there is a rest** | Chosen, in `f9369e4`: the median fell to 59 ms. The beat before is still too old to count |

Only the last was built. `AClockThatIsALittleFast.*` fails without it.

### Waiting longer for the dead bought nothing

Every failover took a second epoch: the first seals left 56 to 98% of the dead processes' shards where they were. The dead time out
some 80 ms after the tick, and the news must cross a board, a speaker and the hub before 103 ms. So we let the
roll call last 140 ms, as in a small pod, by ignoring `has_hub()` in `longest_roll_call`. That left only 3 to 16%, but failover is over when the
*last* shard has moved, and was no sooner. We kept 103. The 32 misses of that run say little about the choice: most came
with no fault, and two VMs had round trips of 75 and 115 ms at the 99th percentile.

### Not fixed

- The worst runs were those in which a VM or two were slow. A cell does change its leader then, but we did not trace what a late epoch was waiting for.
- Starting 501 processes at once, ten to a VM, is as hard on an epoch as their death. That epoch took 106 to 428 ms, and was missed in 5 restarts of 16.

## Both pods again, after the head start

**Problem.** Clocks, the [roll call of large pods](head-start.md) and more had changed since those runs, and all of it had been tuned on one machine. So we
repeated both pods with commit 8304ad6. Safety held, and we changed nothing. Before that, one trial of our scripts put 48 servers on three VMs of 4 cores, with
slightly older programs: no violation in two short runs, and one epoch missed when 25 processes died.

### Was it the code, or the VMs?

The large pod missed the epoch of a fault in every run, which f9369e4 had not done in its two. That looked like harm done by the head start. But these were other VMs, and their
hosts stole 10 to 14 cores. So we started a fresh pod of f9369e4 on the same ones, and killed the same processes.

| Programs | Run | Missed, of 250 | Median settle time | Failover | The faults' epochs | The restarts' epochs |
|---|---|---|---|---|---|---|
| 8304ad6 | 1 | 1 | 23 ms | 367, 320 ms | **274**, 148 ms | 87, 64 ms |
| | 2 | 2 | 28 | 461, 355 | **271**, **209** | 115, 115 |
| | 3 | 1 | 20 | 343, 359 | **338**, 161 | 89, 108 |
| | 1 again, with a second watcher | 2 | 21 | 523, 351 | **494**, 145 | 141, 87 |
| f9369e4 | 1 | 1 | 60 | 295, 389 | 186, 159 | 142, **222** |
| | 2 | 2 | 59 | 368, 452 | **239**, 172 | **245**, 194 |
| | 3 | 3 | 52 | 351, 395 | **285**, **311** | **240**, 148 |

In each pair the first fault came 5 ms before a tick, and the second 75 ms before.

- Much of it was the VMs: f9369e4, whose worst failover had been 356 ms, now took 452. **Figures from two sets of VMs do not compare two commits.**
- The gains are where we had aimed: calm epochs, restarts, and a fault 75 ms before a tick, which failed over sooner three times of three.
- A fault 5 ms before a tick settled later, also three times of three, by 32 to 88 ms. So few runs cannot rule out chance. The head start has nothing to give there: the dead
  have answered the roll call, and half of the leaders die before they seal.

### What the late epoch was not waiting for

In that fault, over 90% of the takeovers were done within 140 ms, under both commits, which leaves 130 ms or more unexplained. Our guess was the clients, who must first find that
their own server is dead. So in the last run a second watcher stayed on a server that survived. It had the epoch later still, 640 ms after the tick against 494. That speaks against the guess, but
proves little: this watcher also lagged the bench by 145 ms at the other fault, and its own load may be why the run was the worst.

In the two slowest of those epochs the hub's cell was in trouble. Server 0 died in one. In the other it lived and was deposed, 240 ms after the fault. The logs do not say when a group sealed, or when
the server of a watch learnt of its new leader, and those were the two times to record next: see [what they showed](bugs/seals-on-time-and-watchers-late.md).

Also not traced: with no fault, groups changed leader 376 times in 24 s, and no epoch took over 64 ms. VMs that their hosts hold still are the likely cause. We could not count how many shards moved for nothing.

### The lone survivor got slower

With 47 of 48 dead, failover took 290 to 387 ms against 189 to 241 before, and five faults of six cost an epoch, against three of six. The survivor led its last group 220 to 340 ms after the fault.
The round trip was 2.1 ms and not 1.3, which is about the same ratio, and a takeover over new connections is a chain of round trips. But we did not run the older programs on these VMs, so by the lesson above we do not know.
With 12 survivors or more, no epoch was missed.

## What the lone survivor waits for

We expected a chain of round trips. A trace says that it is CPU. When the fault is far from a tick, the survivor has connections 40 ms after it, and leads all 48 groups after 100 ms. Near
a tick its steps last up to 65 ms, since loading logs and sealing fall together. Of the 360 ms after one such fault, on a VM of 2 cores:

| | CPU |
|---|---|
| The process's main thread | 156 ms: 38 to replay logs, 31 to make seals and 28 to apply them. Page faults are 56 of it |
| The VM's network tunnel | 102 ms |
| Its other threads but gRPC's, which were [looking up names](bugs/seals-on-time-and-watchers-late.md#names-were-looked-up-too-late) | 80 ms |
| gRPC | 48 ms |

So we expected much from the change to names, and the traced faults did improve, from 365, 319, 335, 332, 251 and 119 ms to 340, 302, 224, 204, 107 and 108. **On new seeds the gain was gone.** In 16 faults each, in turn, on the same slow VMs,
failover took 268 to 496 ms before and 287 to 481 after, with medians of 338 and 331, and 15 and 16 epochs of 480 were missed.

What does matter is the survivor's machine. On another set we chose survivors of three sizes, four of each, with the fault 1 ms before a tick:

| Its cores | That epoch settled in | Failover |
|---|---|---|
| 2 | 169, **205**, **207**, **218** ms | 251 to 303 ms |
| 4 | 105, 124, 166, 169 | 228 to 256 |
| 8 | 103, 114, 115, 134 | 228 to 234 |

With 8 cores on every VM, neither the old programs nor the new missed an epoch in eight faults. We changed nothing more. Touching memory ahead would save page faults, but every process would
pay for it in RAM, since any may be the last.

## The last of a thousand refused its clients

In `last-of-thousand` only 16% of calls were answered. We guessed that clients could not find the one live server. They did find it, and it told them that it was overloaded.

A step gives calls 1 ms, so that a flood cannot hold up a seal. That was counted from the start of the step, and a process that leads 125 cells spends longer on its memories' replies. So it got to one
call in each step, pings included, never caught up, and refused what came. The millisecond now begins with the first call (4062ea2).

An 8-core VM could not start 1,000 servers, so we ran `tenure bench scenarios/last-of-thousand.toml --set pod.servers=500 --set pod.groups_per_server=2 --seed 31` there, once each way.

| | Reads answered | Moves on time | Missed epochs | Failover |
|---|---|---|---|---|
| Before | 14% | 2.5% | 48 | 5.09 s |
| After | **100%** | 95% | 26 | 4.85 s |

No test holds this, since it needs a step that is slow.
