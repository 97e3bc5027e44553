# Older figures

*Superseded by [the current figures](../docs/performance.md), since [early failover and one failure detector](failure-detector.md).*

[The last sections](#the-first-figures-of-early-failover) have the first figures of early failover, and list what was not measured again.
The rest was the performance page while shards moved only at a tick, after [a roll call](roll-call.md), and large pods had a hub. "Now" and the targets are those of that time.
[docs/performance.md](../docs/performance.md) has the current ones.

When 25 of 48 processes die, the worst failover is **213 ms**, against a floor of 200. With one process left it is 243 ms, and
when 501 of 1,000 die it is 330. No run here had a violation. What falls short: [a pod of 1,000 servers](#1000-servers) can take over 400 ms at some moments
of an epoch, and missed an epoch in one run of 18 here and two of eight on a slower machine; the ceiling is 5.1 million values a second and not 10; and a commit takes up to 7 µs
and not 5.

Every figure is from `tenure bench`, with every answer checked. Unless it says otherwise it is of commit 5c7299a, run as root on an
otherwise idle 32-vCPU AMD EPYC VM with Debian 12, which ran the pod and its clients. Two small fixes came later (481c861 and 09981f8), and have [six runs of their own](#after-the-last-fixes).
The VM shares its host, so we say where its cores, together, *waited* long for it.

**Which figures can be checked.** [reports/](reports) has a line for each run behind the targets, the ceiling, the baseline, etcd, the other faults, the cost of one
server, and the runs of `thousand` but for seven. It has **no raw report** for these, which were copied from the bench's output at the time:

- the six runs of 09981f8, [after the last fixes](#after-the-last-fixes), and the four of ee5feb9;
- the floods of dfbc5c1, the shares of survivors, and every figure for which this page links to the journal;
- the runs of 30 minutes, but for the first one's [memory](reports/steady-for-30-minutes.csv), and the sweep of de6be52.

These figures are also of a bench that excused every failover during a `cut`, and from a server whose memory alone had a fault.

## The targets

Each figure is the worst of five new seeds, at the full length of the scenario, unless it says otherwise. No run was repeated or left
out. [reports/targets-5c7299a.txt](reports/targets-5c7299a.txt) has them all.

| Scenario | Figure | Target | Measured | |
|---|---|---|---|---|
| The five below, 25 runs | Violations, missed epochs | 0, 0 | 0, 0 | met |
| `majority-dies` | Worst failover | ≤ 260 ms | **213.3 ms** (best seed 211.4) | met |
| | Worst settle time | ≤ 100 ms | 69.7 ms | met |
| | Moves on time | ≥ 99% | 99.92% | met |
| | Shards left out, needless failovers | 0, 0 | 0, 0 | met |
| `lone-survivor` | Worst failover | ≤ 300 ms | 242.5 ms (best seed 227.1) | met |
| `full-churn` | Client values a second | 1.25 million | 1,250,000 in four runs, and 1,249,990 in one | met, to 0.001% |
| | p99 settle time | ≤ 50 ms | 33.0 ms | met |
| | Missed epochs with the faults of `majority-dies` (one run) | 0 | 0, and failover in 222.1 ms | met |
| | Ceiling, values a second (runs of 6 s) | 10 million | 5.1 million | **missed** |
| `steady` | p99 settle time | ≤ 10 ms | 4.9 ms | met |
| | p99 read | ≤ 5 ms | 3.5 ms | met |
| | Reads answered | ≥ 99.99% | 100% | met |
| | CPU and memory, 96 programs | ≤ 4 cores, 3 GB | 2.2 cores, 1.03 GB | met |
| | Missed epochs on 2 cores (one run) | 0 | 0, with a worst settle time of 58.7 ms | met |
| | 30 minutes: needless failovers (two runs, on a busy machine) | 0 | 0 at 8304ad6; then 1,779, in one stall | **missed in one** |
| | 30 minutes: memory | flat | 350 MiB, rising by 0.12% a minute | met |
| `one-decision` | Median memory operation | 2 to 3 µs | 5.8 µs (best seed 3.4) | **missed** |
| | Median message | 20 to 25 µs | 20.2 µs | met |
| | Median commit | ≤ 5 µs | 7.2 µs (best seed 4.9) | **missed in four** |

`commit_us` runs from the first post of a record, so it leaves out some 3 µs of making it ([why](hot-paths.md)).

[The same runs of 8304ad6](reports/targets-8304ad6.txt) had a higher ceiling, and a worst settle time of 27 ms on 2 cores. But one of its five runs of `steady`, which waited
25 s, missed both tails, with 12.1 and 7.7 ms. Nothing since has been aimed at them, so a busy host may do that again.

### After the last fixes

Commit 09981f8 had three runs of `majority-dies` (seeds 661 to 663) and three of [`thousand`](#1000-servers) (664 to 666), on a busier host. None had a violation.
`majority-dies` missed no epoch and failed over in 217.4, 213.3 and 216.1 ms. Its worst settle times were 61, **112** and 71 ms, so one run, which waited 10 s, was over the 100 asked.
One run of `thousand` **missed an epoch**.

### The misses

**The ceiling.** A cell's one leader runs out of its core, mostly copying records and waking peers
([journal](hot-paths.md#the-ceiling)). Beyond that the pod turns proposals away and goes on settling
([journal](admission.md)). Here every shard is moved in every epoch, in one run of 6 s at each size:

| Shards | Offered a second | Decided a second | Missed epochs, of 30 | Worst settle time | Needless failovers | Reads answered |
|---|---|---|---|---|---|---|
| 1,000,000 | 5 million | 4.84 million | 0 | 112 ms | 0 | 100% |
| 1,500,000 | 7.5 million | 5.07 million | 0 | 179 ms | 0 | 99.7% |
| 2,000,000 | 10 million | 4.83 million | **1**, the first | 289 ms | 0 | 99.4% |

So it does not quite keep up with 5 million. **That is less than 8304ad6 decided,** which was 4.97, 5.58 and 5.67 million, and about what e0a35c7 did before it.
These are single runs on different VMs, so we cannot tell whether the code is slower.

A flood on a pod of the usual 250,000 shards costs no epoch. With 8, 16 and 32 clients contending for every shard, which is 10, 20 and 40 million
proposals a second, the worst settle times were 45, 63 and 78 ms, and nothing failed over. At the last about half were turned away or not sent
(`tools/measure full-churn 91 -- --seconds 6 --set load.contenders=8`; two runs each, at dfbc5c1).

**The memory operation and the commit.** The bare fabric delivers a small operation in 2.2 µs, and a majority of 300 bytes in
4.0. In a pod, replies wait while the leader is still posting or handling earlier ones, and runs differ by more than
all that we could save ([journal](tails.md#one-decision)). At 48 servers on 32
cores nobody can spin, and a commit of `steady` takes 0.5 ms.

### Thirty minutes of `steady`

One run, of commit 8304ad6: **no violation, no missed epoch of 9,000, and no needless failover.** Every read was answered, and the pod
took 2.4 cores. It had 8 cores of a 32-core Intel Xeon 2.6 GHz VM, at the pace that it chooses for 32, while builds and tests kept the other
cores busy. There the p99 settle time was 6.1 ms, the worst 153, and the p99 read **5.8 ms, over the 5 asked**. It was 7.9 before
[excerpts](tails.md). On 32 idle cores a run of 420 s, of commit 01cd9af, had 3.6.

```sh
chrt -r 5 taskset -c 24-31 tools/soak --seconds 1800 -- --seed 477 --set pod.heartbeat_ms=11 --set pod.timeout_ms=56
```

With shared pages counted once it levels off at 350 MiB, and rises by 0.4 MiB a minute, or 0.12%, in the second half. At an earlier commit, with the clock ten
times as fast, that rise ended too ([journal/flat-memory.md](flat-memory.md)). An earlier run, beside pods of 250 and 1,000
servers and with no cores of its own, had 193,076 needless failovers in its first two minutes.

A second run, of 88c787f with seed 677, shared the machine with much heavier tests, at a load average of up to 190. It too had no violation and missed no epoch. Its p99 settle time was 5.6 ms
and its p99 read 5.3, and its memory was 344 MiB, rising by 0.05% a minute. But **in one epoch it failed 1,779 shards over needlessly.** That epoch took 147 ms, and at some moment the bench
itself was 120 ms behind, so we think that some cores stood still for longer than the timeout of 56 ms.

### History

History is kept for ever. These are the bytes of all copies, at 250,000 shards and 432,000 epochs a day.

| Load | An epoch | A day | A day, each server |
|---|---|---|---|
| `steady`: 1% of shards move in each epoch | 155 kB | 67 GB | 1.4 GB |
| `full-churn`: all of them do | 13.7 MB | 5.9 TB | 123 GB |

### No storms, and fair shares

The 13 faults of a run of `majority-dies` cost 296 to 360 ballots and 368 to 458 permission changes. That is about 25 and 32
for each, in a pod of 48 groups. With 25 times the moves it was 23 and 30. No memory host ever had more than 8 accessors.
With `permission_us = 1200` and `attach_us = 10000` one run missed no epoch, and failed over in 212.1 ms.

After 25 of 48 processes were killed at random, at an earlier commit, survivors were primary for 9,278 to 9,583 shards each, when a shard had
3 candidates; 33,039 shards then had no live candidate. With any server as a candidate they had 10,865 to 10,876
(`tenure up`, `tenure fault power --pick random:25`, `tenure read 0-249999`).

## Against the baseline

The baseline is a7f3dac, the first whole version ([journal/baseline.md](baseline.md)). It took turns with
5c7299a on the same machine, through `majority-dies` at full length, with seeds 641 to 643.

| | Baseline | Now |
|---|---|---|
| Missed epochs, of 675 | 0 | 0 |
| Worst failover | 214 to 216 ms | 212 to 213 ms |
| Worst settle time | 77 to 200 ms | **59 to 70 ms** |
| Moves on time | 99.97 to 99.99% | 99.92 to 99.97% |
| p99 read | 44 to 62 ms | **21 to 22 ms** |
| Cores | 4.3 to 4.5 | **3.1 to 3.3** |
| Memory, resident | 1,390 to 1,435 MB | **1,079 to 1,088 MB** |

**The headline figure is hardly better than the baseline's:** the medians are 212.3 and 215.1 ms. Both are near the floor, and slightly more moves are now late.
What has improved is the margin before an epoch is missed, reads during a fault, CPU and memory. The baseline came within 0.1 ms of missing
one here, and missed two with [seeds 401 to 403](reports/targets-8304ad6.txt).

## Against etcd

From [the sweep of 975e4fa](reports/sweep-975e4fa.txt), with a timeout of 56 ms. etcd already failed over before the tick, and Tenure did not.

|  | Tenure | etcd, packed |
| --- | --- | --- |
| 1 to 12 dead: worst failover | 208 ms in 24 faults | 74 ms in 24 faults |
| 16 to 25 dead: worst failover | 238 ms in 18 faults | 95 ms in 13; in 5, none until the dead returned |
| 30 to 47 dead: worst failover | 272 ms in 30 faults | 81 ms in 1; in 29, none until the dead returned |
| Missed epochs | 0 | 161 |
| No fault: median and p99 settle time | 5.3, 8.3 ms | 6.0, 8.3 ms |
| No fault: CPU and memory | 2.9 cores, 1,015 MB | 1.9 cores, 1,245 MB |

## Under other faults

These 124 runs are of earlier commits. None had a violation. [reports/faults.txt](reports/faults.txt) has each, with its commit and machine.

| Scenario, 10 seeds each | Missed epochs | Runs with needless failovers | Worst repair |
|---|---|---|---|
| `stale-and-torn` at 80ece1b, on 32 cores. Every run refused stale writes and met torn records | 0 | 0 | 153 ms |
| `stale-and-torn`, beside two other pods | **5, in 3 runs** | **4** | 143 ms |
| `stale-and-torn`, one pod at a time: other seeds, a later commit, another machine | 0 | 0 | 154 ms |
| `amnesia`, beside two other pods | 1 in each run, while every process was dead; **2 more in one run** | 0 | 98 ms |
| `blackout`, beside two other pods | 0, apart from those without a memory majority | 0 | 461 ms |
| `stale-and-torn`, 20 seeds, each alone on 8 cores | **5, in one run,** on the slowest VM | **1** | 463 ms |
| `amnesia`, likewise | 2 in each run, while every process was dead or starting; **3 and 4 in two** | **13**, when the first memories died; [since mended](bugs/beat-dies-with-its-board.md) | 263 ms |
| `blackout`, likewise | 0, apart from those without a memory majority | 0 | 1,290 ms |
| `stale-and-torn`, on a swamped machine (load about 60 on 24 cores) | **452, in 7 runs** | **6** | 3,025 ms |

## 1,000 servers

`thousand` runs 2,000 programs on the one machine, with 5.2 million shards, and twice kills 501 processes. They beat less often than those
of a small pod ([journal](rare-beats.md)), and their roll call has [a head start](head-start.md), which makes the floor 250 ms.
**On the EPYC it met every target in ten runs of ten. With a busy host, or on a slower machine, it still misses an epoch now and then.**

| Seeds 611 to 620 | Target | Measured | |
|---|---|---|---|
| Violations, shards left out | 0, 0 | 0, 0 | met |
| Missed epochs | 0 | 0 | met |
| Worst failover | ≤ 400 ms | 330 ms (best seed 263) | met |
| Most accessors of a memory | ≤ 8 | 8 | met |
| Memory, with shared pages counted once (`pss_mb`) | ≤ 24 GB | 5.8 GB, before [the libraries were shared](debian-libraries.md) | met |
| `tenure up` (once) | ≤ 30 s | 6.4 s | met |
| Median settle time | | 11 to 12 ms | |
| Reads answered | | 100% | |
| CPU | | 9.1 to 9.9 cores, and 0.9 for the bench | |

The 501 restart on the cores of the living, which used to cost epochs ([journal](mass-restart.md)). One remedy raises the hub's priority, and **that takes
`CAP_SYS_NICE`**, so some runs are without it. The Xeon is a 32-core Intel 2.6 GHz VM, also idle. A run has 200 epochs, and none had a violation.

| Machine | Runs | Missed epochs | Worst failover | Worst settle time | Needless failovers |
|---|---|---|---|---|---|
| EPYC | The ten above | 0 | 330 ms | 153 ms | 0 |
| | 3 without `CAP_SYS_NICE` | 0 | 336 ms | 134 ms | 0 |
| | 2 with seven faults, each at another moment of its epoch | 0 | **414 ms** | 179 ms | 0 |
| | 3 of 09981f8, two of which waited 43 and 27 s | **1**, in a restart, in the last | 338 ms | 283 ms | **67,244**, in that run |
| | 5 of 57c721f, before the remedies | 0 | 311 ms | 144 ms | 0 |
| Xeon | 5 | **1**, with no fault near | 367 ms | 228 ms | **3,225**, in that run |
| | 3 without `CAP_SYS_NICE` | **1**, in a restart | 351 ms | 212 ms | **1,579**, in that run |
| | 4 of ee5feb9, before the remedies | **6**, in restarts of three runs | 317 ms | 686 ms | **10,467**, in two runs |

- **The EPYC shows no gain from the remedies.** 57c721f took turns with the ten runs, and missed nothing either, though 8304ad6 had missed two epochs in one run of five.
  The Xeon missed fewer with them, in few runs, and failed over more slowly.
- **Failover can exceed 400 ms.** The scenario tries only two moments of an epoch. After a fault 110 to 150 ms before a tick some shards wait for the next epoch,
  and we have seen 440 ms ([journal](mass-restart.md#then-the-faults-epoch-was-the-slowest-again)).
- **The margin is thin.** Five runs of the earlier 8c3cf7d, which waited 28 to 55 s each, [missed 28 epochs and took up to 730 ms](reports/targets-e0a35c7.txt). On a host that was far
  shorter of cores, an earlier commit [collapsed and stayed down](rare-beats.md#what-was-left).

**With 999 dead** (`last-of-thousand`, one run), the survivor had every shard after 3.17 s, at a cost of 15 epochs, and missed none after that. Of the run's reads 99% were answered,
and of its proposals 98%. At 8304ad6 it was 16% of both ([journal](real-machines.md#the-last-of-a-thousand-refused-its-clients)).

### The cost of one server

These runs are of commit 8304ad6. No figure of the average server doubles. Every server watches its own shards, and candidates lie anywhere. Pods of 200 and 1,000
beat less often by default, which flatters them, so the second figure of each pair is with beats every 100 ms at all sizes.

| Servers | CPU, % of a core | Messages a second | Connections | Memory, MB, shared pages once | Most connections of one server |
|---|---|---|---|---|---|
| 48 | 8.8, 2.3 | 880, 231 | 47, 38 | 5.4, 5.4 | 110, 110 |
| 200 | 1.2, 1.1 | 37, 36 | 24, 24 | 5.0, 5.1 | 66, 66 |
| 1,000 | 1.2, 1.2 | 65, 65 | 27, 27 | 5.9, 5.8 | 308, 270 |

It is not wholly flat: messages grow 1.8 times from 200 to 1,000, and the busiest server's connections more than four times. None of these six runs of 35 s
missed an epoch. The first figures are from runs that waited 130 s in all, and there the pod of 48 had a p99 settle time of 81 ms; at an earlier commit it had 6,
with 6.3% of a core and 38 connections. `tools/scaling --variants watchers fixed` (last in d925a2c) makes them, and `tools/scaling --servers --out journal/reports/scaling` draws
the plot from [their figures](reports/scaling).

## Trade-offs

Each was built both ways. The figures are from the entries, and so from earlier commits and busier machines.

| Choice | What we found |
|---|---|
| [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) | A draw on speed. A commit is 10 operations against 15, in one round trip either way |
| [A roll call, or sealing at the tick](roll-call.md) | Worst failover 208 ms against 283, at no cost to a calm pod |
| [The failure timeout](roll-call.md#the-timeout) | A shorter one buys no failover time, and costs CPU: 4.5 cores at 15 ms, 1.9 at 56 ms |
| [One group a server, or four](groups-and-leaders.md) | The same failover. Four take four times the ballots |
| [`memory` or `disk` durability](groups-and-leaders.md) | Syncing adds 6 ms to a commit, and nothing to failover |
| [Rings, or TCP](rings-against-tcp.md) | A memory operation in 4 µs against 154, where there are cores to spin. No difference at 48 servers on 32 cores |

## The first figures of early failover

These were the targets before the work on [the worst faults](rescue.md), [1,000 servers](thousand.md) and [the cost of a calm pod](calm-cost.md).
Each figure is the worst of its seeds. Five were asked, and only the headline has them. No run was repeated or left out, and none of these missed an epoch or had a needless failover.
They are of [bd16248](reports/targets-bd16248.txt), or where marked † of the slightly earlier [73c1dba](reports/targets-73c1dba.txt). That one took turns with [af90538](reports/targets-af90538.txt),
the last commit before early failover, which had three seeds of `majority-dies` and one of the others.

| Scenario | Seeds | Figure | Asked | af90538 | Measured | |
|---|---|---|---|---|---|---|
| `majority-dies` | 5 | Failover | ≤ 75 ms | 216 | **92.6** (others 72.4, 73.1, 74.7, 79.5) | **missed in two** |
| | | Settle time | ≤ 100 ms | 69 | 51 | met |
| | | Moves on time | ≥ 99% | 99.7 | 98.7 | **missed in all** |
| With `timeout_ms = 50` | 1 | Failover at the tick | ≤ 260 ms | | 248 | met |
| With `timeout_ms = 130` | 1 | Failover, settle time | ≤ 155, 100 ms | | 145, 78 | met |
| With the load of `full-churn` | 1 | Failover | ≤ 100 ms | | 76 | met |
| `crash` | 3 | Failover | ≤ 30 ms | 214 | 78 (median fault 45) | **missed** |
| `lone-survivor` | 3 | Failover | ≤ 120 ms | 229 | 173 | **missed** |
| `stalls` † | 2 | Shards moved | 0 | 0 | 0 | met |
| | | Settle time | ≤ 70 ms | 97 | 74 | **missed** |
| `bad-links` † | 2 | Needless failovers | 0 | 53,136 | 0 | met |
| | | Shards leave the dark cell | ≤ 120 ms | 107 | 84 | met |
| | | Settle time | | 56 | 110 | worse |
| `steady` †, 20 s | 1 | p99 settle time, p99 read | no worse | 3.8, 2.9 ms | 4.6, 3.4 | **worse** |
| | | Cores | no worse | 1.9 | 2.3 | **worse** |
| `full-churn` † | 1 | p99 settle time at 1.25 million values a second | no worse | 31 ms | 26 | met |
| | | Cores | no worse | 3.0 | 3.4 | **worse** |
| `one-decision` † | 1 | Median commit | no worse | 7.6 µs | 7.9 | about the same |

Three rounds in turn have since found [that `steady` takes about as many cores as at af90538](calm-cost.md#figures) while the host is quiet, and `full-churn` 3 to 5% more.

73c1dba took 72.8 to 78.5 ms in five seeds of `majority-dies`, and 58 and 70 in `crash`. In `lone-survivor` it took 183 and **252**, while the VM's cores, together, waited 19 s for their host.
The first version, a7f3dac, was not run again. It took [214 to 216 ms](#against-the-baseline).

In `thousand` the timeout was 175 ms. Each commit had one run, with no violation and at most 8 accessors.

| | Asked | [The old design](#1000-servers), ten runs | 73c1dba | bd16248 |
|---|---|---|---|---|
| Worst failover | 250 ms | 330 ms | **520 ms** | **601 ms** |
| Missed epochs, of 200 | 0 | 0 | **9** | **6** |
| Missed before the first fault | 0 | 0 | 0 | 0 |
| Missed over a second after a fault or restart | 0 | 0 | **5** | 0 |
| Needless failovers | 0 | 0 | **45,864** | 0 |
| Cores | | 9.1 to 9.9 | 14.2 | 14.8 |

Nothing between the two commits was aimed at the late epochs and needless failovers of the first, so they may come again.

The block device's longest write was 95, 95, 97, 97 and 140 ms with silent deaths, and 54 to 72 ms with kills ([report](reports/block-device-fd92017.txt)).

## Not measured again

These have not been measured on such a machine since early failover. Nor have [the fair shares](#no-storms-and-fair-shares), or failover with slow permissions.

| What | Commit | Figure |
|---|---|---|
| [The ceiling](#the-misses) | 5c7299a | 5.1 million values a second, where 10 were asked |
| [Thirty minutes of `steady`](#thirty-minutes-of-steady) | 8304ad6 | No missed epoch, and flat memory. A later run had 1,779 needless failovers in one stall |
| [Other faults](#under-other-faults) | Several | No violation in 124 runs, and missed epochs on busy machines |
| [The cost of one server](#the-cost-of-one-server) | 8304ad6 | No figure of the average server doubles from 48 to 1,000 |
