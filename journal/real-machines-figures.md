# Separate machines, before early failover

*Superseded by [the current figures](../docs/real-machines.md).*

These are the figures of commits that moved shards only at a tick. 

**No raw report of any run on this page was kept.** Its figures were copied from the bench's output at the time, and cannot be checked again.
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
start it cannot check the rules *stored*, *majority* and *accessors* of [bench.md](../docs/bench.md).

## The newest runs

The pods and their loads were as below, and the programs close to 4062ea2. The large pod had four runs of 60 s, each with six faults 5 to 145 ms before a tick. Its VMs' hosts stole 2 to 5 cores, and the round trip was 1.5 ms.

| | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Worst failover | 365 ms | 339 ms | 293 ms | 283 ms |
| Slowest epoch of a fault | 170 ms | 135 ms | 156 ms | 139 ms |
| Missed epochs, of 300 | **1**, while a VM was slow | 0 | 0 | 0 |
| Settle time: median | 15 ms | 17 ms | 14 ms | 14 ms |
| The same faults with 57c721f: worst failover, missed epochs | 337 ms, 2 | 383 ms, 4 | 352 ms, 4 | 362 ms, 3 |

Every read was answered. [The journal](lost-speakers.md) has each moment of the epoch, and what was mended.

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
