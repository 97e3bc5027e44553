# Separate machines: earlier figures

*Superseded by [the current figures](../docs/performance.md#on-separate-machines).*

Most of these are the figures of commits that moved shards only at a tick. The last two sections are later.

**Except for those two sections, no raw report was kept.** The figures were copied from the bench's output at the time, and cannot be checked again.
Take them as a guide. The bench of that time also counted no needless failovers in such a pod.

Two pods ran on separate machines, under load, with `durability = "disk"` and TLS. Of over 200 million
answers that the bench checked, **none broke a promise**. [The newest runs](#the-newest-runs) tried only the death of processes. The rest of this page is of commit 8304ad6.

| Pod | Dead | Failover | Missed epochs | With 8304ad6, on other VMs |
|---|---|---|---|---|
| 1,000 servers on 50 machines | 501 | 169 to 365 ms | **1 of 1,200**, with no fault | [320 to **523 ms**; **6 of 1,100**](#1000-servers-on-50-machines) |
| 48 servers on 48 machines | 25 or 36 | 65 to 222 ms | None, in 12 faults | [81 to 226 ms; none](#48-servers-on-48-machines) |
| | 47; the survivor has 4 or 8 cores | 228 to 256 ms | None, in 8 faults | |
| | 47; it has 2 cores | 251 to **481 ms** | **One or two in most faults** | 290 to 387 ms; one in 5 faults of 6 |

The small pod missed no epoch through partitions, lost packets, slow disks, wrong clocks and a destroyed machine, and came back by
itself when every machine lost power. Every run is below. [Earlier commits](#earlier-commits) come last, and
[the journal](real-machines.md) has what was found and changed.

The machines were AMD EPYC VMs with Debian 12 on Linux 7.3, and one more of 8 cores for the clients. Their network is a tunnel that runs on their own cores,
with an MTU of 60,000. Their disks are virtual, and sync in under 1 ms. They have no NTP. Such VMs differ in speed by up to a factor of two, and from run to run.

```sh
make dist && tenure init plan.toml --out pod       # then start each server as in deploy.md
GRPC_POLL_STRATEGY=poll tenure bench scenarios/thousand.toml --pod pod/pod.json --seconds 50 --json report.json \
  --faults faults.txt                              # your own record of the faults, as in bench.md
```

Failover is from the fault until clients had an epoch that gave no shard to any of the dead. The bench checks all that clients can see. In a pod that it did not
start it cannot check the rules *stored*, *majority* and *accessors* of [docs/testing.md](../docs/testing.md#the-bench).

## The newest runs

The pods and their loads were as below, and the programs close to 4062ea2. The large pod had four runs of 60 s, each with six faults 5 to 145 ms before a tick. Its VMs' hosts stole 2 to 5 cores, and the round trip was 1.5 ms.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Worst failover | 365 ms | 339 ms | 293 ms | 283 ms |
| Slowest epoch of a fault | 170 ms | 135 ms | 156 ms | 139 ms |
| Missed epochs, of 300 | **1**, while a VM was slow | 0 | 0 | 0 |
| Settle time: median | 15 ms | 17 ms | 14 ms | 14 ms |
| The same faults with 57c721f: worst failover, missed epochs | 337 ms, 2 | 383 ms, 4 | 352 ms, 4 | 362 ms, 3 |

Every read was answered. [The journal](bugs/seals-on-time-and-watchers-late.md) has each moment of the epoch, and what was mended.

The last process of 48 needs CPU. **Give a server four cores if it must survive alone without missing an epoch** ([figures](real-machines.md#what-the-lone-survivor-waits-for)).

## 1,000 servers on 50 machines

| | |
|---|---|
| Servers | 20 on each of 50 VMs of 8 cores, as 25 racks. Their hosts stole 10 to 14 of the 400 cores, and up to 3 from one VM |
| Clocks | Set once, just before the pod started. By the last run they were 13 ms apart |
| Pod | 5,208,000 shards with 3 candidates each. Chosen by `init`: beats of 100 ms, a timeout of 165 ms |
| Load | That of `scenarios/thousand.toml`: 10,000 moves an epoch, 10,000 reads a second, and a watch of all shards |
| Faults | Two in a run of 50 s, 17 s apart. 501 random processes got SIGSTOP within 4 ms; 5 s later they were killed and started again |

The columns follow each other on one pod. Run 4 had the faults of run 1, and a second watcher of all shards.

| | Calm, 20 s | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|---|
| Answers checked, in millions | 7.4 | 16.9 | 17.0 | 17.1 | 16.9 |
| Violations | 0 | 0 | 0 | 0 | 0 |
| Missed epochs | 0 of 100 | **1** of 250 | **2** of 250 | **1** of 250 | **2** of 250 |
| Dead 5 ms before a tick: failover | | 367 ms | **461 ms** | 343 ms | **523 ms** |
| That epoch settled in | | **274 ms** | **271 ms** | **338 ms** | **494 ms** |
| Dead 75 ms before a tick: failover | | 320 ms | 355 ms | 359 ms | 351 ms |
| That epoch settled in | | 148 ms | **209 ms** | 161 ms | 145 ms |
| Settle time: median | 23 ms | 23 ms | 28 ms | 20 ms | 21 ms |
| A read: median, 99th percentile | 19, 68 ms | 21, 110 ms | 24, 114 ms | 18, 110 ms | 20, 141 ms |
| Cores, all 2,000 programs | 17.4 | 19.3 | 21.3 | 21.0 | 22.0 |
| Cores, with kernels and tunnels | 45 | 51 | 55 | 55 | 57 |
| UDP round trip: median, 99th percentile | 2.3, 7.5 ms | 2.2, 9.9 ms | 2.2, 12 ms | 2.1, 7.6 ms | 2.2, 8.9 ms |

Every read was answered. A server held 21 to 23 MB, and with no load the programs took 12.2 cores. Before any pod ran, the round trip was 3.4 and 5.3 ms.
After each fault some 653,000 shards, an eighth, had no live candidate, and so no primary.

With that commit, a fault just before a tick cost its epoch four times of four, and in run 4 the next epoch was late too.
No epoch was missed in calm, nor while the 501 restarted.

## 48 servers on 48 machines

| | |
|---|---|
| Servers | 48 VMs of 2 cores and 8 GB, as 6 racks of 8 |
| Clocks | Set before each run but the first with faults. They drifted up to 6 ms apart in one |
| Pod | 250,000 shards with 3 candidates each. Chosen by `init`: beats of 10 ms, a timeout of 52 ms |
| Load | That of `scenarios/steady.toml`: 2,500 moves an epoch, 10,000 reads a second, and a watch of all shards |

All runs were on one pod, in this order. The bench checked 25.0 million answers.

### With no fault

| | |
|---|---|
| Settle time | 12 ms at the median, 23 ms at worst, over 100 epochs |
| A read | 7.8 ms at the median, 21 ms at the 99th percentile |
| UDP round trip | 2.1 ms at the median, 4.4 ms at the 99th percentile |
| CPU, all 96 programs | 3.8 cores: 2.7 in processes, 1.1 in memory hosts. The busiest process took 0.18 |
| CPU, with kernels and tunnels | 13 cores |
| Memory | 22 MB a server |

### Most processes die

Random processes got SIGSTOP, which closes no connection, or SIGKILL, within 7 ms, and were started again 3 s later.
Failover depends mostly on how long it is until the next tick. That was 1 ms in the first row, and random in the others.

| Dead, of 48 | How | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 25 | silent | 221 ms | 225 ms | 226 ms |
| 25 | silent | 192 ms | 142 ms | 194 ms |
| 25 | silent | 100 ms | 124 ms | 89 ms |
| 25 | killed | 96 ms | 81 ms | 113 ms |
| 36 | silent | 178 ms | 158 ms | 150 ms |
| 36 | killed | 158 ms | 185 ms | 190 ms |
| 47 | silent | 325 ms | 298 ms | 387 ms |
| 47 | killed | 290 ms | 334 ms | 293 ms |
| Worst settle time | | 220 ms | 216 ms | 345 ms |
| Missed epochs, of 325 | | 2 | 1 | 2 |
| Reads answered | | 99.8% | 99.6% | 100% |

All five misses were with one process left. It takes over all 48 groups, 40 of them over new
connections, and on 2 cores that **takes more than an epoch: expect to miss one**.

### The network and the disks

One run of 610 epochs, with none missed. Partitions lasted 5 s, the rest 8 to 18 s.

| Fault | Worst settle time |
|---|---|
| One rack cut off | 63 ms |
| Two racks cut off, from the clients too | 62 ms |
| Three racks cut from the other three | 147 ms |
| Two racks hear the rest, but are not heard | 129 ms |
| Every server loses 1% of what it sends | 58 ms |
| Every server loses 5% | 112 ms |
| One rack's disks limited to 20 operations a second | 25 ms |
| All disks limited to 200 a second | 117 ms |

Lost packets and slow disks moved no shard. The figures for loss rest on Linux 6.15 or later, which lets
the fabric retransmit after 20 ms ([why](reconnecting.md)). Of all reads and proposals 3.4% got no
decision, and the slowest took 1.7 s; we did not record under which fault.

### Wrong clocks, and a machine lost

One run of 550 epochs, with none missed and every read answered.

- One rack's clocks were set 5 s ahead and another's 5 s back, for 100 s, and the first rack's
  processes were restarted with the wrong time. No epoch was sealed early, to within the 50 ms that
  the bench allows.
- Meanwhile a machine was destroyed, with its disk. That epoch settled in 124 ms, the worst of the run. A new one with the same
  address and an empty memory started 53 s later, and was whole again in about 0.3 s. The pod had 11
  minutes of history.

### Every machine loses power

Twice, under load: all programs were killed with their connections left open, whatever had not been
synced was dropped beneath the file system, and the witnesses in RAM were deleted. The kernels were not
restarted. All servers were started 6 s later: at once the first time, and over 4 s the second.

- Every memory host found its files sound and its witness gone. No operator was needed.
- Clients had every overdue epoch within 0.2 s of the last server's start. The 86 epochs without power were late, and no others.
- A watcher recorded all that it was told in this run and the two before. After both losses we read those 1,481 epochs
  again from history, and compared a digest for each group and epoch. All 370 million instances were the same.

At that commit a group then waited for **all** of its memories. [The protocol](../docs/protocol.md#after-a-power-cut) has the rule of today.

## Earlier commits

None of these had a violation either. Commit 93f3d70 has this page with the first two rows in full.

| Pod | Programs | Failover | Missed epochs | Median settle time | Round trip |
|---|---|---|---|---|---|
| 48 servers, other VMs | Around bb48e8a | 79 to 294 ms; with one survivor, 189 to 241 | 3 of 1,055 by deaths, 2 by a partition | 14 ms | 1.3 ms |
| 1,000 servers, other VMs | f9369e4 | 287 to 356 ms | 3 of 600 | 39 to 50 ms | 2.0 ms |
| 1,000 servers, the VMs and faults of runs 1 to 3 | f9369e4 | 295 to 452 ms | 6 of 750 | 52 to 60 ms | 2.2 ms |

So the large pod now settles in under half the time, but we cannot show that it fails over sooner. The lone survivor was slower than before, on a slower network.
The journal has [that comparison](real-machines.md#both-pods-again-after-the-head-start), [worse runs before it](real-machines.md#1000-servers-again), and the
[first try](real-machines.md#1000-servers-kept-their-own-network-congested), which collapsed.

## With early failover, before the last check

*Superseded by [the current figures](../docs/performance.md#on-separate-machines).* These runs kept their reports.

| Pod | Fault | Failover | Aim | Missed epochs |
|---|---|---|---|---|
| 48 servers on 48 VMs of 2 cores | 25 go silent | 181 to **198 ms** | 190 ms | None |
| | 25 exit | 67 to 167 ms | | None |
| | 47 go silent | **275 to 484 ms** | 270 ms | **12, in six faults and restarts** |
| | [Bad links](#bad-links) | No shard moved | | None |
| 1,000 servers on 250 VMs of 4 cores | 501 go silent | **319 to 429 ms** | 250 ms | **3, in four faults** |

### 48 servers on 48 machines

250,000 shards with 3 candidates each, in 6 racks, under the load of `scenarios/steady.toml`. The table above is of [one run](reports/48-machines/mass-150.json) of 3842295, with six faults of each kind.
Random processes got SIGSTOP or SIGKILL, 1 to 150 ms before a tick, and were started again 1.5 s later. No failover was needless.
An earlier run (39660cc) took 179 to 198, 76 to 183 and 270 to 773 ms. Over all runs with this timeout, 25 silent took up to 224 ms.

| Milliseconds after the fault | 25 silent | 25 exit | 47 silent |
|---|---|---|---|
| Groups have new leaders | 63 to 135 | 23 to 98 | 61 to 383 |
| Verdicts | 139 to 170 | 3 to 40 | 157 to 209 |
| Clients know every new primary | 181 to 198 | 67 to 167 | 275 to 484 |

**With 25 silent,** the takeovers are over before the verdicts. Some 45 ms then pass until the bench has all of some 100,000 moves. We did not trace those.

**With 47 silent,** the survivor's main thread is busy throughout, and its second core cannot help. **On such a VM, expect to miss up to three epochs,** and often one more when the others return.
[The journal](default-timeout.md#the-lone-survivor) has a profile, and what was tried.

With no fault an epoch settled in 18 ms at the median. A server took 0.11 of a core.

### Bad links

Of 39660cc, and for the cuts at 60 ms of 47d8be5. Each cut lasted 3 s, and was made three times.

| Fault | With 150 ms: missed epochs | Shards moved | Worst settle time | With 60 ms |
|---|---|---|---|---|
| One rack cut from another, or two from two, while the rest reach both | 0 | 0 | 183 ms | 0 and 0 |
| A leader cut from the memories of other servers | 0 | 0 | The same run | 0 and 0 |
| All that one server of each cell sends is 35 ms late, for 12 to 22 s | 0 | 0 | 121 ms | 0 and 0 |
| All that any server sends is up to 20 ms late, for 22 s | 0 | 0 | 102 ms | **3 epochs, and 3,964 shards** |

The slowed servers were the first of their cells, which usually lead, and 40 groups changed leader. One more run of the cuts, in which shards could go home, counted those 3,270 as needless.

### 1,000 servers on 250 machines

[One run](reports/250-machines/thousand.json) of bd16248, of 68 s, with four servers on each VM and the same heartbeat and timeout as at 48. The pod had 5,208,000 shards in 25 racks,
under the load of `scenarios/thousand.toml`. The round trip was 1.9 ms. Four times, 501 random processes got SIGSTOP within 4 ms, and were started again 4 s later.

| Milliseconds, from the fault | | | | |
|---|---|---|---|---|
| The next tick | 5 | 75 | 40 | 150 |
| Half of the takeovers, and the last | 78, 342 | 80, 323 | 73, 149 | 76, 141 |
| The last verdict | 172 | 176 | 167 | 169 |
| **Failover** | **416** | **336** | **319** | **429** |
| The worst settle time | **207** | **260** | 166 | **219** |

The bench checked 34.6 million answers. No failover was needless, the logs have no wrong verdict, every read was answered, and no epoch was missed in calm or while the 501 returned.

The verdicts were on time, and the time went after them. In each fault the last new primary became known within 6 ms of the `Settled` that named it, so for the last shards early failover gained nothing.
The bench takes all 2.6 million moves through one watch, which may be the cause. We did not trace it. Before early failover, on 50 other VMs, the worst was 365 ms, so **at this size we can show no gain.**

| For each server, with no fault | 48 servers | 1,000 servers |
|---|---|---|
| Cores, in its two programs | 0.11 | 0.046 |
| Cores, with kernels and tunnels | 0.35 | 0.14 |
| Resident memory | 26 MB | 26 MB |
| Sent | 0.80 MB/s | 0.84 MB/s |
| The pod's median settle time | 18 ms | 22 ms |

The large pod has a fifth of the moves for each server, and a twentieth of the reads.

## Clocks, power and disks on 16 machines

*Superseded by [the check on 48 machines](faults-on-machines.md).*

Twelve runs had real steps of the clock, losses of power, cut links, and disks that were capped or full. In nine, every rule of the outside audit held.
[Three failed](#the-runs-that-failed) by mistakes in their script or recorder, and the mended runs passed. [The reports](reports/16-machines) are kept, but not the records behind them.

The servers were 16 VMs of 2 cores in 8 racks, with TLS, and the clients had one of 8 cores. Their network is a tunnel on their own cores, with a round trip
of about 2 ms, and their speeds vary. Each VM served two pods with `durability = "disk"`, so one fault hit both. Under one, of 199 shards, the
[outside audit](../tests/promise-check/audit/README.md) recorded every call. Under the other, of 250,000, the bench ran `scenarios/steady.toml` and checked 74 million answers. Its only complaint was [its own mistake](#the-runs-that-failed).
Each run ended with a restart of every process, after which the audit read all of history back.

```sh
tests/outside/elsewhere.py record small/pod.json record --seconds 110     # make the faults meanwhile
tests/outside/elsewhere.py check record spans.txt                         # --help has the format
tenure bench scenarios/steady.toml --pod large/pod.json --seconds 110 --faults faults.txt
```

A **wait** below is the longest time for which the audit saw no new epoch of some group. Each figure is of one run.

### Clocks

They were stepped with `date -s`.

| Fault | What happened |
|---|---|
| In each cell one machine an hour ahead and one an hour behind, for 75 s | No epoch was sealed early, to within the 50 ms that the bench allows. `doctor` named all four |
| Meanwhile the only live process was on a machine that was ahead, and had just started | It led all 16 groups, and sealed nothing early |
| Meanwhile two other memories of each cell died for 10 s | The bench's pod fell 4.3 s behind. That is [half pace](clocks.md), for want of a majority of clocks |
| All clocks 20 s ahead, and then set right | `doctor` said so. 47 s later the clocks had caught up and all was well |
| All an hour ahead and set right; then 9 of 16 processes killed | Every shard failed over, and every group took moves. The wait was 0.84 s |

The last two had only the audit's pod, and not its three rules that go by the ticks.

### Power

Every program was killed with its connections open, unsynced writes were dropped beneath the file system, and the witnesses were deleted. The kernels ran on.

| Who came back | What happened |
|---|---|
| All, after 8 s | Every group resumed within a second |
| All but one of each cell | The 6 groups without those two resumed at once, and the other 10 after the minute's wait, with the alarm |
| Then all but three of each cell | `tenure vouch`, as `doctor` gave it, resumed the 12 groups that had three or four memories. The 4 with two refused until more were back |

Nothing that had been reported was lost. Two things cost time. A restart of the processes forgets a vouch that has not yet led to a quorum, and begins the wait again.
And the pod map still waited 89 s after the second cut. In the later run, with newer programs, it had resumed and replaced its dead memory before the third cut.

With early failover (34e61cc, [report](reports/16-machines/power-mended.txt)) the same three cuts broke no rule in 78,509 calls, and all 1,447 epochs read back.
The waits were 8.5 s, 67 s, and 21 s, which ended with the vouch. The bench counted 42,184 needless failovers, and the logs have no verdict at those times. They came in waves 60 s after servers had
returned, so they were shards going home, which that bench could not tell apart. The same kind of cuts on one machine confirm it: with 16 servers, 16,000 shards and both waits at 5 s, the bench
of that time (0deba82) counted 1,135 needless failovers, and today's counts none, and 1,152 shards that went home. The run on machines was not repeated.

### Everything at once

One run of 130 s, with a timeout of 150 ms ([report](reports/16-machines/mixed-mended.txt)). Every rule held in 39,243 calls, and the bench found no violation and no needless failover.

| Fault | Wait |
|---|---|
| 9 of 16 processes stopped for 6 s, and then resumed | 0.31 s |
| In each cell one clock an hour ahead and one an hour behind; then two memories killed, and the leader | 0.62 s |
| With those clocks: two servers of each cell cut from two others | 0.42 s |
| With those clocks: the first server of each cell cut from all memories | 0.33 s |
| Each cell cut in halves, while the clocks were set right | 0.68 s |
| Six memories of each cell stopped for 6 s. Nothing may be decided, and nothing was | 6.3 s |
| A server of each cell killed, and started with an empty disk | 0.23 s |
| All processes but one stopped, on 2 cores | 1.4 s |

The bench counted 64 missed epochs of 650. All but five came while some groups could reach only one right clock of three or four, and so went at [half pace](clocks.md).

### The runs that failed

The last two runs were examined from their records in a separate review. No instance had two values in any.

| Run | What broke | Why |
|---|---|---|
| [Power](reports/16-machines/power-again.txt) | Five rules | The script vouched for 3 servers and not for 10, and declared an outage of groups that had all their memories. Its record was lost, so 5,673 breaches of `no_guess` were never checked. With the outage declared rightly, that rule held in both later runs |
| [Power again](reports/16-machines/power-third.txt) | Two rules of progress, and two that read history back | The script demanded them of every group, while groups 0 and 7 had two memories of five. Only those two were named, and the reading stopped at the first shard of group 7. The script now brings four servers back first |
| | The bench: 60 stale reads | The bench's mistake. It took a proposal that a late leader had decided ahead of its seal for a value in force, which [it is not](../docs/protocol.md#failover). Its report keeps three examples. They fit that, as does their shard's history, and a unit test gives the same complaint |
| [Everything at once](reports/16-machines/mixed.txt) | Progress, for 172 shards | The recorder waited 3 s for each silent server, and never asked a live one about 171 of them. The other was read once, in the epoch for which a client had chosen a dead primary at once. The next epoch gave it a live one |

### Slow disks

Disks were capped in operations a second, which the two pods shared.

| Cap | A sync, by `doctor` | Wait | The bench's pod was behind by |
|---|---|---|---|
| 1,000 on all | under 100 ms | 0.27 s | under 0.1 s |
| 200 on all | under 100 ms | 0.54 s | 0.2 s |
| 20 on three | 0.3 s | 3.1 s | 6.1 s |
| 20 on all | 0.4 s | 3.4 s | 6.6 s |
| 20 on all, and the leaders killed | 0.4 s | 7.2 s | 10.3 s |
| 10 on all | 0.75 s | 8.2 s | 18.5 s |

In every row each group settled epochs and took moves, and `doctor` blamed the disks from 100 ms on. No live server lost a shard while disks were slow. The report's 4,220 needless
failovers fall in the last restart, which began on one machine 0.2 s before the time that was written down.

That is the second run. The first fell 33.6 s behind, and [found a defect](slow-disks.md#what-a-real-disk-added).

### Full disks

Every file system was filled to its last block, once with each durability. Nothing was decided, and old epochs were read in every group, also after a restart of
every process and of two whole servers. `tenure backup` worked before and after the restart. Then each server in turn stopped cleanly, lost its witness, had its memory copied
into free space, and started. The pods had resumed within a second of the last, with no vouch and no recovery.
