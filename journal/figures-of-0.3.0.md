# The figures of 0.3.0 and before

*Superseded by [the current figures](../docs/performance.md).*

When 25 of 48 processes go silent, the worst failover is **94 ms** in 65 faults, with a timeout of 56 ms. The median is 64. Before [early failover](../docs/failover.md) three seeds took 209 to 226.
The aim was 75, and four faults took longer. When the 25 exit it is 49 ms, and with one process left 191: both miss their aims.
No run here had a violation. **[A pod of 1,000](#1000-servers) on one machine misses its aims,** and misses epochs. Failover is slower [on separate machines](#on-separate-machines).

This page describes commit 4d47d2a, and a section that is of another commit says so. The few fixes that came after it were not timed here. [The journal](older-figures.md) keeps the older figures.
Unless a section says otherwise, a figure is from `tenure bench`, with every answer checked, on an otherwise idle 32-vCPU AMD EPYC VM with Debian 12, which ran the pod and its clients.

```sh
make build && tools/measure majority-dies 3201   # one run
tools/targets                                    # every scenario, beside its targets: an hour
```

## What the fixes of 0.3.0 cost

Commit c04dfa54 ran in turn with 0.2.0 (2d14155), with the seeds 9951 to 9953, on a 32-vCPU EPYC VM. No run had a violation, and none of 48 servers missed an epoch or moved a healthy server's shard. The few fixes after it were not timed.

| In each of the three turns | 0.2.0 | c04dfa54 |
|---|---|---|
| `majority-dies`: worst failover in ms | 71.0, 71.0, 76.4 | 71.6, 74.4, 70.0 |
| `majority-dies`: worst settle time in ms | 44, 47, 48 | **77, 87, 79** |
| `majority-dies`: cores used | 3.2, 3.1, 3.2 | **3.9, 4.0, 3.9** |
| `majority-dies`: RAM of the whole pod in MB | 1,305, 1,317, 1,327 | **1,500, 1,504, 1,525** |
| `lone-survivor`: worst failover in ms | 200, 134, 169 | 186, **181, 177** |
| `lone-survivor`: worst settle time in ms | 134, 116, 167 | 127, **158**, 146 |
| `lone-survivor`: median commit in ms | 1.2, 1.1, 1.1 | **3.4, 4.1, 3.4** |
| `full-churn`: median settle time in ms | 20.2, 19.6, 19.2 | **24.9, 26.0, 21.5** |
| `full-churn`: new ballots, with no fault | 8, 0, 0 | 8, 0, **24** |
| `full-churn`: RAM in MB | 1,403, 1,394, 1,391 | **1,660, 1,662, 1,718** |
| `thousand`: worst failover in ms | 532, 479, 542 | **579, 719, 765** |
| `thousand`: epochs missed, of 200 | 17, 8, 6 | 6, **10**, 5 |
| `thousand`: needless failovers | 7,353, 0, 2 | 0, **39,923**, 0 |
| `thousand`: RAM in GB, with shared pages counted once | 7.7, 7.5, 7.5 | **9.0, 9.1, 9.0** |
| Seconds that the VM's CPUs waited for their host | 37, 14, 10 | 7, 66, 18 |

**`thousand` still misses epochs, and in one run of three it moved shards from healthy servers.** In that turn the VM was short of CPU. It is [a known issue](../README.md#known-issues).

Earlier, commit acd8d79a ran in turn with 0.2.0 (2d14155), with the seeds 9711 to 9713, on a 32-vCPU EPYC VM. No run had a violation, missed an epoch or moved a healthy server's shard. All had 48 servers: `thousand` was not run.

| In each of the three turns | 0.2.0 | acd8d79a |
|---|---|---|
| `majority-dies`: worst failover in ms | 75.7, 71.6, 74.7 | 68.9, 72.4, 74.7 |
| `majority-dies`: p99 settle time in ms | 23, 25, 27 | **51, 51, 61** |
| `majority-dies`: worst settle time in ms | 50, 54, 47 | **84, 84, 79** |
| `majority-dies`: cores used | 3.3, 3.4, 3.2 | **3.9, 3.8, 3.9** |
| `lone-survivor`: median failover in ms | 129, 156, 123 | **163**, 155, **162** |
| `lone-survivor`: worst failover in ms | 180, 171, 167 | **187, 196, 176** |
| `lone-survivor`: worst settle time in ms | 120, 167, 121 | **132**, 143, **164** |
| `lone-survivor`: p99 read in ms | 83, 104, 72 | **108, 110, 106** |
| `lone-survivor`: cores used | 1.8, 1.9, 1.7 | **2.1, 2.2, 2.1** |
| `full-churn`: median settle time in ms | 19.2, 22.5, 21.4 | **22.3, 24.4, 21.7** |
| `full-churn`: worst settle time in ms | 27, 32, 34 | **52, 39**, 31 |
| `full-churn`: median commit in ms | 4.1, 3.8, 3.6 | **5.6, 5.4, 4.9** |
| `full-churn`: p99 read in ms | 22, 26, 28 | **43, 34, 33** |
| `full-churn`: new ballots, with no fault | 0, 24, 24 | **160, 104, 32** |
| `full-churn`: cores used | 3.2, 3.5, 3.3 | **3.7, 3.6, 3.4** |
| RAM of the whole pod in `majority-dies`, in MB | 1,320, 1,310, 1,299 | **1,504, 1,484, 1,488** |
| Likewise in `lone-survivor` | 1,329, 1,301, 1,309 | **1,489, 1,486, 1,481** |
| Likewise in `full-churn` | 1,391, 1,449, 1,441 | **1,755, 1,738, 1,698** |

**The worst settle time in `majority-dies` is still about 1.6 times that of 0.2.0,** and its p99 is twice as long. Both are lower than at 283fd90d, below. One of the 13 commits between them, 70bd7312, shortens a wait,
but it was not timed alone, and the seeds and the VM were new, so the cause is not shown. The worst failover in `lone-survivor` is 7 to 25 ms longer than that of 0.2.0, and a pod takes 160 to 360 MB more.
We traced two of these later. The ballots came from [steps that were too long](bugs/busy-leaders-are-deposed-with-no-fault.md), and are gone, for 3 ms more of median settle time.
The settle time in `majority-dies` is the price of [waiting for proposers](bugs/late-proposer-loses-its-turn-in-a-mass-fault.md) after a takeover. One fault just before a tick settled in 67 ms, in 52 without the wait for all,
and in 43 without any of the new waits. But over four times as many moves then lost their turn. Over a turn's three runs, the VM's CPUs waited 4 to 14 s for their host with 0.2.0, and 4 to 5 s with acd8d79a.

Before it, commit 283fd90d ran in turn with 0.2.0, with the seeds 9701 to 9703, on a 32-vCPU EPYC VM. No run had a violation, missed an epoch or moved a healthy server's shard. All had 48 servers: `thousand` was not run.

| In each of the three turns | 0.2.0 | 283fd90d |
|---|---|---|
| `majority-dies`: worst failover in ms | 78, 69, 69 | 74, 69, 70 |
| `majority-dies`: p99 settle time in ms | 25, 27, 25 | **67, 63, 65** |
| `majority-dies`: worst settle time in ms | 53, 44, 48 | **99.5, 91, 91** |
| `majority-dies`: cores used | 3.0, 2.7, 3.2 | **3.7, 3.7, 4.0** |
| `lone-survivor`: worst failover in ms | 187, 141, 195 | 175, 185, 198 |
| `lone-survivor`: worst settle time in ms | 124, 110, 108 | **134, 125, 147** |
| `full-churn`: median settle time in ms | 21.0, 18.0, 21.1 | **22.6, 25.1, 22.3** |
| `full-churn`: p99 read in ms | 27, 25, 28 | **33, 34, 29** |
| `full-churn`: new ballots, with no fault | 8, 0, 8 | **8, 56, 72** |
| RAM of the whole pod in `majority-dies`, in MB | 1,344, 1,310, 1,312 | **1,515, 1,481, 1,498** |
| Likewise in `lone-survivor` | 1,313, 1,316, 1,320 | **1,495, 1,501, 1,497** |
| Likewise in `full-churn` | 1,402, 1,382, 1,416 | **1,666, 1,701, 1,717** |

There the worst failover was about as before. **The worst settle time in `majority-dies` had doubled,** and was only just within its aim of 100 ms. That scenario also took a quarter more CPU. We did not trace either.
Full churn settled 1 to 7 ms later, and a pod took 170 to 320 MB more. Over a turn's three runs, the VM's CPUs waited at most 8 s for their host.

Before that, commit ffbb91a5 ran in turn with 0.2.0, with the seeds 9101 to 9103, on a 32-vCPU EPYC VM. No run had a violation, and none of 48 servers missed an epoch or moved a healthy server's shard.

| In each of the three turns | 0.2.0 | ffbb91a5 |
|---|---|---|
| `majority-dies`: worst failover in ms | 71, 69, 69 | 76, 74, 73 |
| `lone-survivor`: likewise | 139, 201, 184 | 197, 191, 175 |
| `full-churn`: median settle time in ms | 21.8, 19.8, 19.4 | 23.9, 21.3, 22.2 |
| `thousand`: worst failover in ms | 542, 703, 406 | 547, 516, 543 |
| `thousand`: missed epochs, of 200 | 21, 15, 5 | **36, 15, 32** |
| `thousand`: needless failovers | 5,605, 0, 0 | **7,541, 383, 13,300** |
| `thousand`: cores used | 15.1, 14.7, 13.7 | 17.8, 16.0, 17.7 |
| RAM of the whole pod in `majority-dies`; in `full-churn`, in MB | 1,310; 1,410 | 1,480; 1,710 |

So a mass failover takes about 5 ms longer, full churn settles about 2 ms later, and a pod of 48 takes 170 to 300 MB more. **`thousand` had become worse.**
The bench itself fell behind in four of those six runs: the first of 0.2.0, and all three of ffbb91a5.

A later fix [brakes a mass restart](bugs/overload-feeds-itself.md#figures). Seven of nine runs of `thousand` then had no needless failover, and missed 3 to 11 epochs, all within a second of a fault or the start of a restart.
One missed 17, some of them later. One, whose CPUs waited 239 s for their host, missed 53 and had 149,403 needless failovers. Since [rescuers keep their groups until the restart is over](bugs/overload-feeds-itself.md#the-groups-came-home-too-soon),
six runs of six had no needless failover, and missed 3 to 5 epochs, none of them later than that second. What is left is [a known issue](../README.md#known-issues).

An earlier commit, 4b628f9, missed 24, 4 and 7 epochs in the first three scenarios, in one turn of three, while the VM's CPUs waited over 1,000 s for their host. In the turns of ffbb91a5 they waited 11 to 79 s, and that did not come again.

## The targets

Each figure is the worst of its seeds, which were new. Five were asked, and some parts have only three. No run was repeated or left out ([report](reports/targets.txt)).
**One run missed an epoch and had needless failovers,** as the table says. No other of 48 servers did.
Beside them is [af90538](reports/targets-af90538.txt), the last commit before early failover. Three seeds of its `majority-dies` took turns with the three variants of that scenario, and its other faults have one earlier run each.
A miss links to the journal entry that has its bottleneck.

| Scenario | Seeds | Figure | Asked | af90538 | Measured | The other seeds | |
|---|---|---|---|---|---|---|---|
| `majority-dies` | 5 | Failover | ≤ 75 ms | 226 | **93.8** | 69.2, 71.7, 74.4, **83.6** | [**missed in two**](rescue.md#the-headline-each-cells-verdicts-were-a-failover-of-their-own) |
| | | Settle time | ≤ 100 ms | 67 | 89 | 46 to 61 | met |
| | | Moves on time | ≥ 99% | 99.95 | 99.08 | 99.10 to 99.18 | met |
| With `timeout_ms = 50` | 3 | Failover at the tick | ≤ 260 ms | | 247 | 244, 245 | met |
| With `timeout_ms = 130` | 3 | Failover | ≤ 155 ms | | 148 | 144, 147 | met |
| | | Settle time | ≤ 100 ms | | 79 | 63, 64 | met |
| With the load of `full-churn` | 3 | Failover | ≤ 100 ms | | 99.8 | 84, 86 | met |
| | | Missed epochs; needless failovers | 0; 0 | | **1; 9,600** | 0; 0 | **missed in one** |
| `crash` | 5 | Failover | ≤ 30 ms | 214 | **49** | 40, 45, 45, 48 | [**missed in all**](rescue.md#crash-the-client-was-the-bottleneck) |
| `lone-survivor` | 5 | Failover | ≤ 120 ms | 229 | **191** | 161, 161, 175, 178 | [**missed in all**](rescue.md#the-lone-survivor-one-core-and-no-one-bottleneck) |
| `stalls` | 5 | Shards moved | 0 | 0 | 0 | 0 | met |
| | | Settle time | ≤ 70 ms | 97 | 58 | 57 to 58 | met |
| `bad-links` | 5 | Needless failovers | 0 | 53,136 | 0 | 0 | met |
| | | Shards leave the dark cell | ≤ 120 ms | 107 | 81 | 79 to 80 | met |
| | | Settle time | | 56 | 107 | 93 to 107 | worse |

The median fault took 37 ms in `crash`, and 139 in `lone-survivor`, where the worst settle time was 189 ms, which is close to a missed epoch.
The two seeds of `majority-dies` that missed ran while the VM's cores waited longest for their host, but a third that waited nearly as long had the best time. We did not trace the four slow faults.
The missed epoch came while the host was busy: over that run and the two before it, the VM's cores together waited 108 s, where 2 or 3 were usual. That is the likely cause, and it is not proven.

After the last fixes, acd8bde took turns with the first version, a7f3dac, through three more seeds of `majority-dies` ([report](reports/headline-acd8bde.txt)). It took 73, **85** and 74 ms, and missed no epoch.
The first version took 215 ms once, and twice collapsed and missed over 200 epochs. In those two runs the VM also waited long for its host, and we cannot tell which caused which.

### Beside the headline

| `majority-dies`, 13 faults a run | af90538 | Now |
|---|---|---|
| Worst failover | 226 ms | 94 ms |
| For a client that learns only at ticks | 226 ms | **265 ms** |
| Timeout | 56 ms | 56 ms |
| Needless failovers | 0 | 0 |
| Hops: most epochs ahead of the seal | 0 | 1 |
| Preempted proposals, of 4.5 million | 28,000 to 30,000 | **87,000 to 89,000** |

That is [the price](../docs/failover.md#the-price). The gain is for data paths that fence by epoch. A client that waits for the tick is slower than before, a proposal loses
if a failover has taken its instance, and a stall longer than the timeout always moves shards.

### With no fault

These were to be no worse than at af90538. The two commits took turns through three seeds, which are given in order. In the first the host was busy, and the cores waited 33 and 37 s.

| Scenario | Figure | af90538 | Measured | |
|---|---|---|---|---|
| `steady`, 20 s | p99 settle time, ms | 3.5, 3.3, 3.2 | **7.0, 3.8, 3.7** | [**worse**](calm-cost.md#where-it-goes) |
| | p99 read, ms | 3.0, 2.8, 2.9 | **5.6**, 2.9, 2.9 | **worse** on the busy host |
| | Cores | 2.1, 2.0, 2.0 | **2.7, 2.1, 2.1** | **worse** |
| `full-churn` | p99 settle time at 1.25 million values a second, ms | 28, 25, 24 | 27, 26, 25 | about the same |
| | p99 read, ms | 26, 22, 21 | **27, 30, 24** | **worse** |
| | Cores | 3.3, 2.9, 3.0 | **3.5, 3.1**, 3.0 | **worse** |
| `one-decision` | Median commit, µs | 51.7, 9.1, 7.5 | 8.0, 9.3, 9.9 | within the noise |

Two of the three runs of `full-churn` had eight new ballots with no fault, where af90538 had none. No shard failed over.

### No storms

The 13 faults of a run of `majority-dies` cost 336 to 376 ballots and 364 to 419 permission changes. That is about 27 and 30
for each, in a pod of 48 groups. No memory host in any run had more than 8 accessors.

### History

History is kept for ever. All copies together grow by 95 kB an epoch in `steady`, which is 41 GB a day, and by 6.9 MB in `full-churn`, which is 3.0 TB.
That is with opaque tags, which are most of it. With tags that count up it is 62 kB and 4.6 MB.

## 1,000 servers

`thousand` runs 2,000 programs on the one machine, with 5.2 million shards, and twice silences 501 processes. The old design had special cases for so crowded a machine.
They are gone, and **it is worse here.** The pod is given a timeout of 260 ms, which alone is longer than the aim. [The journal](thousand.md#the-bottleneck) has the bottleneck.
These are three seeds ([report](reports/targets.txt)), with no violation.

| | Asked | [The old design](older-figures.md#1000-servers), ten runs | Now, seed by seed |
|---|---|---|---|
| Worst failover | 250 ms | 330 ms | **536, 545, 493 ms** |
| Missed epochs, of 200 | 0 | 0 | **3, 4, 4** |
| Missed before the first fault | 0 | 0 | 0, 0, 0 |
| Missed over a second after a fault or restart | 0 | 0 | **1**, 0, **1** |
| Needless failovers | 0 | 0 | 0, 0, **23** |
| Most accessors of a memory host | 8 | 8 | 8, 8, 8 |
| Cores | | 9.1 to 9.9 | 13.3, 12.8, 12.9 |

The two late epochs came about two seconds after the 501 had been started again.

## A block device

**This section and the next two are of commit d846c01,** which is a few fixes before 4d47d2a.

fio writes 250 blocks a second to each of 32 volumes of [the example](../examples/block-device), which have three copies each. Then 9 of 16 servers lose their
processes and storage daemons for 1.5 s. The pod has 250,000 shards and a timeout of 52 ms. This is fio's longest write for five seeds, in ms
([report](reports/block-device.txt), from `tools/measure-block-device`). None of the 960,000 writes was lost or failed.
The volumes took writes with one copy, as with `--least-copies 1`. By default the 60% of them that lose two copies wait.

| The nine are | Asked | `failover = "early"` | | `failover = "tick"` |
|---|---|---|---|---|
| Silent | 100 | 89, 95, 97, **106**, **120** | [**missed in two**](block-device.md#the-slow-runs) | 94, 97, 141, 177, 286 |
| Killed | 80 | 46, 46, 59, 62, 63 | met | 64, 66, 100, 112, 175 |

With `tick` the wait depends on where in the epoch the fault falls. In each run 2 to 8 volumes had all three copies dead. They are not counted above, and waited up to 1.9 s, until the servers were back.
The copies' files are in RAM. With all 96 on one virtual disk, which syncs each write, three silent runs of [an earlier commit](reports/block-device-fd92017.txt) gave 127 to 146 ms.

## Creating shards

This is `build/benchmarks/create_shards`: 48 servers with 5 million shards take 1,000 separate calls a second, and the leader of 8 groups dies halfway. A shard is usable once its caller has the answer and its primary has a token.

| In seven runs on a busy machine | |
|---|---|
| Usable after | 1.0 to 1.3 ms at p50, and 5.1 to 6.3 ms at p99. Up to 28 calls in a run took over 20 ms, and the slowest 167 |
| Epochs missed | None |
| History for each shard, over five copies | 171 bytes, with the pod's seals. A death may add 4 to 13 MB of checkpoints, as it does without births |
| The same over 490,000 shards, with the checkpoints that they bring on | 258 bytes |

## Dropping a candidate

100,000 of 250,000 shards each drop one of their three candidates at once, through 48 clients. This is `build/benchmarks/drop_candidates`
(`make benchmarks`), with five new seeds and five drops in each ([report](reports/drop-candidates.txt)).

| | Asked | Measured |
|---|---|---|
| From the first call to the last answer | 50 ms | 42 ms at worst; 21 at best, and 27 in the median |
| History for each change, over all five copies | 100 bytes | 25 for a drop and 30 for a return. 42 with its share of checkpoints |

Two of a seed's five drops bring on a checkpoint in every group. Counted against that drop alone, it makes 98 to 100 bytes for each shard changed, and once [**101**](in-sync-sets.md#figures).

## Daemons that die, and a crowd at the last process

| | Asked | Measured | |
|---|---|---|---|
| Failover when 25 of 48 storage daemons hang, with a `ttl_ms` of 50 | 75 ms | 63 ms at worst | `tools/measure daemons-die`, five seeds ([report](reports/daemons-die.txt)) |
| The same when they are killed | 75 ms | 74.4 ms at worst; 65 in three seeds | |
| 5,200 watchers arrive as a process becomes the last, until all are current | 2 s | 1.3 to 1.5 s | `build/benchmarks/last_process`, five runs ([report](reports/last-process.txt)) |
| The same with connections open, as the libraries keep them | 2 s | 1.0 to 1.5 s | |

## Against etcd

The same load, faults, clock, checker and timeout of 56 ms ran on etcd, with five members on the pod's servers and thousands of shards to a key. It too decides
a shard's next epoch as soon as its primary is dead. [journal/etcd.md](etcd.md) says how else it was helped. **etcd's members die with their servers' processes, and Tenure's memories do not.**

**These figures are of the earlier commit bd16248.** They are from `tools/sweep --picks 6 --seed 1111`, with 600 epochs of faults. The table is from [its report](reports/sweep-bd16248.txt).

|  | Tenure | etcd, packed |
| --- | --- | --- |
| 1 to 12 dead: worst failover | 66 ms in 24 faults | 76 ms in 21; in 3, none until the dead returned |
| 16 to 25 dead: worst failover | 77 ms in 18 faults | 86 ms in 11; in 7, none until the dead returned |
| 30 to 47 dead: worst failover | 266 ms in 30 faults | 80 ms in 2; in 28, none until the dead returned |
| Missed epochs | **1** | 171 |
| No fault: median and p99 settle time | 4.8, 7.8 ms | 5.4, 8.0 ms |
| No fault: CPU and memory | 2.8 cores, 1,168 MB | 1.8 cores, 1,253 MB |

Tenure's 266 ms and its missed epoch came with 47 dead, under a heavier load than that of `lone-survivor`. With a key for each instance, etcd took 10 cores and 14 GB, and missed every epoch.
No run had a violation or a needless failover.

**Where etcd wins.** It takes two thirds of the CPU, though its clients do part of the work. While 3 of its 5 members live it fails over about as fast,
so if they have machines and power of their own, Tenure has little to offer. Tenure wins when most processes die and their memories do not.

## On separate machines

Both pods had disk durability, TLS and `init`'s timeout of 150 ms, and no answer broke a promise. [real-machines.md](real-machines-before-the-redesign.md) has the commits, the raw reports, bad links and other timeouts.

| Pod | Fault | Faults | Worst failover | Aim | Missed epochs |
|---|---|---|---|---|---|
| 48 servers on 48 VMs of 2 cores | 25 go silent | 6 | 188 ms | 190 ms | None |
| | 25 exit | 6 | 124 ms | | None |
| | 47 go silent | 6 | **577 ms** | 270 ms | **10** |
| 1,000 servers on 112 VMs of 6 cores | 501 go silent | 4 | **771 ms** | 250 ms | **123 of 300** |

Each pod's figures are of one run. The 48 VMs were those of 53 that lost the least time to their hosts. Even so one stalled between two faults, and **10,520 shards moved needlessly.**
The larger pod's VMs lost up to half of their cores to their hosts. It was late even with no fault, and had **265,584 needless failovers.** An earlier commit took 429 ms on 250 calmer VMs, and one run cannot tell the code from the machines.

## Thirty minutes of `steady`

This is `tools/soak`, on an 8-vCPU VM whose host took 13% of the time that its cores wanted ([report](reports/steady-for-30-minutes-4d47d2a.txt), [samples](reports/steady-for-30-minutes-4d47d2a.csv)).
Of 63 million answers none was wrong, and every read was answered. **It missed 4 of 9,000 epochs, and had 28,563 needless failovers** with its timeout of 74 ms.
The heaps stayed flat. The shared-memory rings grew in steps from 16 to 64 MiB.

## Beside the first version, on small and busy machines

Each scenario ran on an 8-vCPU VM of its own, where the first version (a7f3dac), the last release (f7ee726) and 4d47d2a took turns through three seeds ([report](reports/three-commits-on-8-cores.txt)).
Most of those VMs were starved by their hosts, so **this shows how each commit bears starvation, and not how fast it is.** Each cell has the worst failover, where the scenario is about that, and then each seed's missed epochs.

| Scenario | Time stolen | a7f3dac | f7ee726 | 4d47d2a |
|---|---|---|---|---|
| `steady` | 53% | 241, 300, 242 | 86, 100, 105 | 275, 231, 288 |
| `majority-dies` | 50% | 17,929 ms; 190, 212, 219 | 2,878 ms; 147, 132, 112 | 4,456 ms; 210, 207, 163 |
| `crash` | 37% | 18,116 ms; 218, 86, 1 | 844 ms; 114, 1, 0 | 1,349 ms; 194, 12, 2 |
| `lone-survivor` | 7% | 241 ms; 1, 1, 1 | 243 ms; 0, 0, 0 | 206 ms; 4, 1, 0 |
| `stalls` | 22% | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `bad-links` | 27% | 138 ms; 4, 0, 0 | 114 ms; 1, 1, 0 | 101 ms; 1, 0, 0 |
| `full-churn` | 0% | 112, 15, 0 | 0, 0, 0 | 0, 0, 0 |
| `one-decision` | 7% | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| `amnesia` | 40% | 162, 148, 166 | 41, 69, 71 | 129, 132, 118 |
| `blackout` | 46% | 0, 80, 97 | 3, 98, 0; **26 violations** | 66, 101, 42 |
| `stale-and-torn` | 2% | 0, 40, 43 | 0, 0, 0 | 0, 0, 0 |

**A starved pod does worse than it did at f7ee726,** which had special cases for a crowded machine. It also moves far more shards needlessly, since every stall beyond the timeout now moves them.
The violations of f7ee726 were of the rule *freshness*, by that commit's own checker, and we did not trace them. `thousand` does not fit on such a VM.
