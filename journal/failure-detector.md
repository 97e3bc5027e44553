# Early failover, and one failure detector

[docs/failover.md](../docs/failover.md) says how it works. This says why, and what else was tried.
It supersedes [the roll call](roll-call.md), [who is alive](liveness.md), [rare beats](rare-beats.md), [the head start](head-start.md),
[lost speakers](bugs/seals-on-time-and-watchers-late.md), [the mass restart](mass-restart.md), [starved processes](bugs/starved-pod-stays-down.md) and [the lost board](bugs/beat-dies-with-its-board.md).
The old layer's last commit is **af90538**. Early failover came in 576c733, and the detector in 63c24a5.

Unless a figure says "idle", it is from a 32-core VM on which builds and tests were running too, so only its ratios mean much.
[docs/performance.md](../docs/performance.md) has the idle ones.

## The problem

Worst failover was 213 ms whatever the timeout, and etcd tied with it, because a shard moved only in a seal. For the same reason every seal had first to learn who was alive.
That one need had grown into five protocols with 40 special cases, of which 9 acted in a pod of 48. They were 3,300 lines, and when 26 of the cases were switched off no test failed.
Faults that exist outside a laboratory went unhandled: one server that was cut from the memories cost its healthy cell-mates up to 25,517 shards.

## Prior work

| From | We took | We left |
|---|---|---|
| Vertical Paxos, Ceph's map epochs | A new primary's number is a fencing token, so it need not wait for a lease or a clock | |
| SWIM | Only a process itself can issue a newer sign of its life, and that beats any accusation. So views merge in any order | Random probing. The board shows a whole cell in one read |
| Lifeguard | One score of the judge's own health stretches all its timeouts | Confirmations that shorten a suspicion |
| Falcon, uKharon | The kernel knows of an exit, and nobody need wait for a timeout to learn of it | A kernel module. A robust mutex does it |
| FaRM | Failover in tens of milliseconds is a matter of short detection and little work | A manager that holds every lease. It was our hub |
| Chord | A ring for watching, and fingers for spreading | |

## The design, and what it was chosen over

**Every member judges its own cell.** The first sketch had one leader judge for its cell, and send verdicts under a term until they were acknowledged. But in a mass fault half of the leaders are
among the dead, and a term needs an order between leaders that a partition does not give. With stamps that the accused issues there are no terms, no acknowledgements and no state to hand over.
The cost is up to seven lines in the logs for one death.

**A death takes silence on two paths.** The old rule was the board alone, which is how a process that had lost its own way to the memories came to bury its cell-mates. Now the judge must reach a
majority of them, and the accused must also ignore a probe. In the simulator 32 of 120 seeds with a cut from the memories had failed, and now none does.

**Moves are written out,** about 4 bytes each: 378 kB for 25 of 48 dead. A record that named only the dead would be tiny, but choosing the moves costs 8 ms of one core for the whole pod, several times what decoding them does,
every replay would pay it, and the rule could never change. It was not built.

**A restart needs no record of its own.** The plan had records of incarnations, a rate limit for them and two more rules. All went: the record that gives a server its first shard notes its incarnation, so the return of
501 servers writes nothing.

The layer is now about 2,500 lines with its stations and wiring. That is more than the 1,300 that the sketch hoped for, which had left out mail, the board's choice of memories and rescue.

## Wrong guesses

**That a leader could gossip its whole view.** At 48 servers it is one datagram, and it made every other question easy. At 1,000 it is five, to 20 listeners, from 125 leaders, several times a beat.
On an idle machine `thousand` then never recovered from its first fault: 15 missed epochs, and the run had to be killed. The simulator, which gives each server cores of its own, had passed.

| Gossip | `thousand`, first fault |
|---|---|
| The whole view, for a timeout after any change (63c24a5) | Collapsed |
| What has changed, sent three times, and the whole view to each new listener | 566 and 726 ms. Of 15 core-seconds, 1.1 went on signing datagrams |
| What each listener lacks, once. A part of the view at each beat makes good what is lost | Kept |

**That a judge's own lateness shows a crowded machine.** A fair scheduler wakes the idle promptly and starves the busy, so leaders were late and their judges were not. Each wrong verdict was work for every leader.
With 256 servers at a pace for 8 cores, run on 4, there were up to 1,400 verdicts a second until the run ended, and 277,620 needless failovers. The design had said to feed the score nothing but the judge's own lateness, lest a mass fault raise it.
But the dead do not come back as the same incarnation. So wrong verdicts now feed it too, those of one stall counting as one. The same run then recovered by itself, with 17,140 (one run each).

**That a pause of the judge is cured by stopping its clock.** When a whole machine stands still its processes wake at different moments, and the first to wake deposed the last. A long pause now counts as blindness.

**That only leaders need to speak.** A member that outlived a restart of all the others kept a route whose version none of them would ever reach. Whoever is told something stale now says so. While much is changing it says so only to clear
someone's name, since then everyone is a little stale.

**That answering each probe is cheap.** An overloaded leader came back to 500 signals, answered each, and was late again. Each sender now gets one answer a step.

**That a leader could scan a failover once for each filtered watch.** With 48 such clients the median was 108 ms, against 75 with none. It now sorts the failover by primary once: 72 ms.

## Certain death

`tools/timeline scenarios/crash.toml` on an idle machine, at 39bd36b: the verdicts come 2 to 12 ms after the kill, the takeovers end at 22 to 30, and clients know at 39 to 72. With silence, clients know 7 to 20 ms after the last verdict. The
likely reasons are that 25 processes are being torn down on the same cores, that their clients all move at once, and that verdicts trickle in, so that a group writes about four records and not one.

| Tried | Result |
|---|---|
| Look for exits only when a beat is overdue | Not built: that is 15 to 20 ms before anything begins |
| Look when a connection closes, and keep looking for 15 ms | Kept. The first verdict comes after 2 to 4 ms |
| After a death, wait up to 5 ms to hear from all who are not suspected | Kept. It was built because the first to be heard got everything: one server had 28,000 shards for a fair 10,870. It also saves records: 25 to 33 ms in seven faults of eight, and 50 in one, on a busy machine |
| Every cell looks at the first word of any exit, and a burst counts as suspected from its start (50834ca) | 57 to 99 ms against 42 to 70, on a busy machine. Never timed on an idle one, where 73c1dba, without it, took 36 to 70, and bd16248 33 to 78 |

## A quick rescue

A lone survivor of 48 is suspicious at 25 ms and has its own cell by 30. The other five take it some ten round trips, each of which wakes 40 sleeping memory hosts: dialling, attaching, the board, a survey,
the grants, the log, the last record again, and the failovers. In a trace it was busy for 74 ms of 136 and posted 1,536 requests. Waking others was a fifth of its CPU, and choosing 250,000 moves a seventh. No one step is the bottleneck.

| Tried | Result |
|---|---|
| Rescue on silence, 12 ms after a cell is missed, while the timeout still runs | Kept, with early failover: 243 ms became 121 to 205 (idle, 39bd36b) |
| Begin 32 rescues at once and not 8, and look five cells further for each silent one | Simulated, 200 servers: 119, 103 and 117 ms against 112, 116 and 108. It is short of CPU, and not of places |
| Take groups 2.5 ms after reaching the board, and not 7.5 (50834ca) | 144 to 158 ms against 117 to 128, on a busy machine. Never timed on an idle one, where bd16248, without it, took 112 to 173 |

On VMs of 2 cores it takes four times as long, and a quarter of that is the first touch of fresh pages. [A reserve of heap gained a tenth, and huge pages nothing](default-timeout.md#the-lone-survivor).

## Left open

- A cell that is cut off whole cannot tell that from the death of all the others, and takes the shards of its own groups.
- A new leader fails over before the proposals that its predecessor held have come again. That may be why `crash` loses 2% of its moves. [A later entry](rescue.md) counts where moves are lost.
