# The figures of 0.6.0

These are all the timed runs of 1f99321b, from which [the page on performance](../docs/performance.md) takes its figures. None was left out, and none had a violation.

Writes resume three to eight times sooner than in 0.5.0. Failover of 48 servers without storage daemons is about as fast as it was.
**Of the targets for write stalls, only that of `machines-die` is met in every run.** A dense rack and the pods of 500 and 1,000 servers miss theirs by far.

## Method

The runs were on fresh virtual machines with 32 vCPUs (AMD EPYC) and Debian 12, which ran nothing else. There was no warm-up, and no seed had been used for tuning.
The workloads have the settings of their rows in `tools/targets.toml`, but are cut short:

```sh
tools/measure production 9500 -- --set load.keep_sets=true --set load.server_watchers=false --seconds 13
```

A time is the worst of a run, in ms. *Stolen* is the seconds of CPU that the VM's host withheld from all cores together, from the pod's start until the end of the checks. It does not say whether they were lost during a fault.
*Longest stall* is the bench's `stall_ms`, which also counts the stalls that begin later, such as those in the victims' return.

## In turn with 0.5.0

0880c872 and 1f99321b took turns, and each ran its own bench. No run had a needless failover.

| Workload, seconds | Seed | 0.5.0: writable | Failover | Missed epochs | Cores | Stolen | 0.6.0: writable | Longest stall | Failover | Missed epochs | Cores | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `production-writable`, 13 | 9500 | 826 | 193 | 10 | 10.8 | 51 | **106** | 232 | 101 | 0 | 8.2 | 3.6 |
| | 9501 | 530 | 168 | 0 | 9.5 | 16 | **99** | 217 | 90 | 0 | 7.9 | 0.8 |
| | 9502 | 563 | 181 | 2 | 9.4 | 12 | **98** | 209 | 96 | 0 | 7.9 | 1.9 |
| `dense-writable`, 13 | 9500 | 392 | 244 | 10 | 8.9 | 40 | **107** | 107 | 142 | 0 | 6.6 | 5.0 |
| | 9501 | 424 | 341 | 13 | 8.5 | 14 | **102** | 102 | 139 | 0 | 6.3 | 1.8 |
| | 9502 | 351 | 125 | 10 | 8.2 | 11 | **106** | 106 | 141 | 0 | 6.5 | 3.6 |
| `majority-dies`, 8 | 9500 | | 65 | 0 | 3.4 | 0.3 | | | **64** | 0 | 3.5 | 0.3 |
| | 9501 | | 74 | 0 | 3.5 | 1.0 | | | **78** | 0 | 3.6 | 1.8 |
| | 9502 | | 66 | 0 | 3.2 | 0.3 | | | **66** | 0 | 3.1 | 0.1 |
| `lone-survivor`, 9 | 9500 | | 103 | 0 | 1.9 | 0.6 | | | **88** | 0 | 1.9 | 0.5 |
| | 9501 | | 84 | 0 | 1.9 | 0.8 | | | **98** | 0 | 1.9 | 1.0 |
| | 9502 | | 85 | 0 | 1.7 | 0.1 | | | **81** | 0 | 1.7 | 0.1 |
| `thousand`, 12 | 9500 | | 491 | 2 | 9.5 | 7.3 | | | **358** | 0 | 7.0 | 19 |
| | 9501 | | 454 | 0 | 9.4 | 7.0 | | | **458** | 0 | 7.3 | 20 |
| | 9502 | | 376 | 1 | 8.7 | 2.9 | | | **335** | 0 | 5.8 | 1.1 |

- **The host took more from 0.5.0 in the first two workloads,** so these runs overstate the gain. [On a calm host](late-daemons.md#in-turn-with-050) 0.5.0 took 423 to 567 ms and 322 to 542, which is three to six times as long as now.
- The first two workloads had three faults, the next two had two, and `thousand` had one, whose victims had not returned when the run ended.
- In every run of 0.6.0 with several faults, a client's table was slowest in the first. In `dense-writable` that took 138 to 142 ms, and the later ones 99 to 110. We did not trace why.
- The pod of `production-writable` now takes 942 to 949 MB, where it took 736 to 773. That of `thousand` takes 7,700 MB in both releases, and its target is 6,500.

## Other write stalls

| Workload, seconds | Seed | Writable after each fault | Longest stall | Failover | Missed epochs | Needless failovers | Cores | Stolen |
|---|---|---|---|---|---|---|---|---|
| `production-writable-one-victim`, 13 | 9510 | **74**, 68, 70 | 74 | 84 | 0 | 0 | 6.3 | 0.5 |
| | 9511 | **78**, 67, 70 | 78 | 77 | 0 | 0 | 6.6 | 1.4 |
| | 9512 | 73, **79**, 71 | 79 | 76 | 0 | 0 | 6.4 | 0.4 |
| `machines-die`, 16 | 9510 | **187**, 180, 179 | 187 | 184 | 0 | 0 | 7.8 | 0.6 |
| | 9511 | **187**, 173, 175 | 187 | 184 | 0 | 0 | 8.2 | 2.2 |
| | 9512 | **189**, 179, 186 | 189 | 183 | 0 | 0 | 8.0 | 1.7 |
| `production-writable` with `pod.min_copies=2`, 13 | 9510 | 164, **180**, 149 | 245 | 110 | 0 | 0 | 8.2 | 1.2 |
| | 9511 | **176**, 148, 137 | 226 | 102 | 0 | 0 | 8.2 | 0.4 |
| | 9512 | **229**, 184, 145 | 233 | 117 | 0 | 0 | 8.8 | 5.1 |
| `dense-rack`, 18: a rack, a server, a rack, a server | 9510 | 491, 177, **1,464**, 258 | 1,496 | 1,902 | 14 | 543 | 17.4 | 31 |
| | 9511 | 285, 174, **369**, 140 | 379 | 447 | 2 | 0 | 13.9 | 1.1 |
| | 9512 | 298, 149, **390**, 245 | 400 | 441 | 2 | 0 | 14.3 | 24 |

In the first run of `dense-rack` the pod took 13 s to start, and 3 s in the others. One of its faults also left 23,387 shards without a live copy, since their sets had not yet grown again. The times leave those shards out.
The host stole nearly as much in the third run, so the stolen time alone does not explain the first, and we did not trace it.

## Large pods with daemons or watchers

Each run lasted 20 s. The fault came at 10 s, and its victims returned at 15. No run had a needless failover. *At servers* is the time until the daemons, or the servers' watchers, knew of all their new shards.

| Workload, timeout | Seed | At servers | Failover | Missed epochs: in the fault, in the return | Cores | Start, s | Stolen |
|---|---|---|---|---|---|---|---|
| `two-hundred-fifty-served`, 81 | 9510 | **146** | 151 | 0, 0 | 6.5 | 2.0 | 0.5 |
| | 9511 | **137** | 141 | 0, 0 | 6.5 | 2.4 | 0.2 |
| | 9512 | **158** | 158 | 0, 0 | 7.1 | 2.2 | 2.4 |
| `five-hundred-served`, 130 | 9510 | **288** | 291 | 1, 0 | 8.6 | 3.7 | 0.9 |
| | 9511 | **272** | 280 | 0, 0 | 8.9 | 4.0 | 1.0 |
| | 9512 | **284** | 290 | 1, 0 | 8.9 | 4.2 | 1.7 |
| `thousand-served`, 260 | 9510 | **547** | 566 | 0, 2 | 12.1 | 7.8 | 1.5 |
| | 9511 | **564** | 588 | 0, 1 | 12.0 | 8.1 | 0.8 |
| | 9512 | **573** | 651 | 1, 1 | 12.5 | 8.1 | 2.3 |
| `thousand-writable`, 260 | 9510 | **519** | 558 | 0, 0 | 10.7 | 7.5 | 1.2 |
| | 9511 | **572** | 645 | 1, 3 | 10.8 | 9.3 | 0.5 |
| | 9512 | **532** | 581 | 0, 7 | 11.3 | 9.3 | 1.4 |
| `thousand-watched`, 260 | 9510 | **390** | 395 | 0, 0 | 10.0 | 6.5 | 0.7 |
| | 9511 | **468** | 377 | 0, 0 | 10.0 | 6.5 | 0.5 |
| | 9512 | **377** | 366 | 0, 0 | 9.8 | 6.5 | 0.5 |
| `thousand-watched-calm`, for 8 s | 9510 | | | 0 | **7.3** | 6.5 | 0.6 |
| | 9511 | | | 0 | **7.3** | 6.5 | 0.6 |
| | 9512 | | | 0 | **7.0** | 7.1 | 0.2 |

In `thousand-writable` every shard was writable when the daemons knew. Its longest stalls were 592, 572 and 966 ms.

## Other failovers, and calm pods

**The host of this section and the next stole up to 311 s of CPU in a run,** in bursts. The runs that met such a burst show how a starved pod behaves, and say little about its speed.

| Workload, seconds | Seed | Failover | By a plain watch | At servers | Median settle time | Missed epochs | Needless failovers | Cores | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| `crash`, 8 | 9520 | **588** | 579 | | 216 | 22 | 0 | 9.5 | 311 |
| | 9521 | **56** | 56 | | 5.6 | 0 | 0 | 4.1 | 8.7 |
| | 9522 | **42** | 45 | | 6.6 | 0 | 0 | 4.4 | 10 |
| `production`, 8 | 9520 | **448** | 451 | 540 | 132 | 15 | 0 | 10.2 | 238 |
| | 9521 | **120** | 142 | 148 | 41 | 0 | 0 | 8.4 | 45 |
| | 9522 | **84** | 93 | 94 | 22 | 0 | 0 | 6.4 | 0.3 |
| `dense`, 8 | 9520 | **1,038** | 1,183 | 1,229 | 175 | 19 | 0 | 10.1 | 188 |
| | 9521 | **201** | 241 | 272 | 15 | 1 | 0 | 5.9 | 23 |
| | 9522 | **112** | 151 | 150 | 11 | 0 | 0 | 4.6 | 0.2 |
| `quick`, 8 | 9520 | **54** | 55 | | 5.2 | 0 | 0 | 5.7 | 2.8 |
| | 9521 | **243** | 232 | | 211 | 21 | 0 | 12.4 | 194 |
| | 9522 | **51** | 50 | | 6.1 | 0 | 0 | 5.4 | 0.2 |
| `one-of-thousand`, 9 | 9520 | **173** | 47 | | 4.5 | 0 | 0 | 7.3 | 17 |
| | 9521 | **1,021** | 768 | | 11,300 | 35 | 15,587 | 19.0 | 258 |
| | 9522 | **165** | 22 | | 4.0 | 0 | 0 | 6.2 | 0.5 |

**These runs of `one-of-thousand` and `quick` are slower than [those of 0.4.0](final-figures.md#the-targets), even on a calm host.** They took 51 to 76 ms and 28 to 47 then.
We did not follow up `quick`. For the other, see [below](#one-of-a-thousand-in-turn-with-050).

| Workload, seconds | Seed | Cores | History in an epoch, kB | Values decided in a second | Median and worst settle time | Missed epochs | Stolen |
|---|---|---|---|---|---|---|---|
| `steady`, 8 | 9520 | 2.1 | 78 | 12,500 | 3.5, 5.5 | 0 | 2.0 |
| | 9521 | 2.0 | 78 | 12,500 | 2.9, 5.3 | 0 | 0.3 |
| | 9522 | 1.9 | 78 | 12,500 | 2.9, 7.3 | 0 | 0.1 |
| `full-churn`, 8 | 9520 | 2.7 | 6,856 | 1,250,000 | 25, 48 | 0 | 0.7 |
| | 9521 | 2.7 | 6,821 | 1,250,000 | 23, 51 | 0 | 5.4 |
| | 9522 | 2.8 | 6,909 | 1,250,000 | 26, 34 | 0 | 0.3 |
| `flood`, 5 | 9520 | 9.7 | 38,815 | 5,105,000 | 94, 137 | 0 | 8.2 |
| | 9521 | 11.1 | 34,808 | 3,415,000 | 100, 2,324 | 5 | 77 |
| | 9522 | 9.7 | 47,751 | 6,469,000 | 93, 128 | 0 | 0.2 |

None of those nine runs had a needless failover.

## Against etcd

`tools/sweep --picks 2` ran three times, on the machine of the last section and in turn with its runs. [The report](reports/sweep.txt) merges them, and has every fault.

| Seed | Stolen in about 115 s | Tenure: worst failover | Missed epochs | Cores with no fault | etcd: worst failover without the dead | Faults in which it waited for them, of 24 | Missed epochs | Cores with no fault |
|---|---|---|---|---|---|---|---|---|
| 9520 | 451 | 256 | 4 | 9.7 | 104 | 10 | 54 | 2.6 |
| 9521 | 18 | 155 | 0 | 3.5 | 82 | 11 | 51 | 2.1 |
| 9522 | 340 | 166 | 10 | 5.0 | 86 | 11 | 52 | 2.1 |

With the first seed, Tenure's run without a fault missed 8 of its 40 epochs and had 4,187 needless failovers. The stolen time was counted only for a whole sweep, so we do not know how it fell on the two systems.
Even in the calmest sweep, Tenure took more with no fault than in [the last one](reports/sweep-bd16248.txt): 3.5 cores and 1,442 MB, against 2.8 and 1,168. etcd took 2.1 and 1,293, against 1.8 and 1,253.

## One of a thousand, in turn with 0.5.0

To learn whether this release had made `one-of-thousand` slower, we ran it for 9 s in turn with 0.5.0, on another machine. No run missed an epoch or had a needless failover.

| Seed | 0.5.0: failover after each exit | Worst by a plain watch | Stolen | 0.6.0: failover after each exit | Worst by a plain watch | Stolen |
|---|---|---|---|---|---|---|
| 9530 | 109, 140, 69 | 134 | 44 | 40, 57, 26 | 55 | 20 |
| 9531 | 79, 73, 46 | 71 | 15 | **166**, 35, 32 | 29 | 1.5 |
| 9532 | 82, 49, 28 | 54 | 0.5 | 39, 40, 19 | 38 | 0.5 |

Most exits are quicker than in 0.5.0. **But in three of this release's six runs, a client's table took 165 to 173 ms, while a plain watch had the news after 22 to 47.** Two of those met a calm host, and none of 0.5.0's three runs shows such a gap.
So the pod had decided in time, and the delay lies on the way to the table. We have not traced it.

## Not run

These rows of `tools/targets.toml` were not timed at this commit: `feed-dies`, `lone-survivor-of-5-million`, `survivor-short-of-memories`, `quick-one-victim`, `quick-beside-busy-threads` and `flood-on-8-cores`.
Nor were `last-of-thousand`, the other scenarios, the programs that time single calls, or any run at full length. [Their last figures](final-figures.md) are of 0.4.0, and most missed their targets then.
