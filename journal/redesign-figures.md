# The redesign's figures

The redesign of 0.4.0 is timed here against e640ff7f, the commit before it. Large failovers are quicker, and history
and RAM are mostly smaller. `crash` is slower. **No target for failover time that was measured is met.** Of the targets in
`tools/targets.toml` that were measured, three are: the history of `steady` and of `full-churn`, and the ballots of `one-of-thousand`.
No run that ended reported a violation, and no new commit made a needless failover.

## Method

Each series had a fresh virtual machine with 32 cores (AMD EPYC) and 128 GiB, which ran nothing else. Its host had other
tenants. Both commits were built with `make build`. For each seed, the old commit ran its scenarios and then the new one did, with no warm-up:

```sh
tools/measure crash 20201 --keep reports -- --seconds 8
tools/measure lone-survivor 20201 --keep reports -- --seconds 6 --set pod.shards=5000000
tools/timeline scenarios/crash.toml --seed 20201 --seconds 8
```

- A run lasts 8 s unless its row says otherwise. That is shorter than the scenario, so only its first faults are met.
  A full run has more failovers, and its worst may be worse.
- Each cell lists the three seeds in order. Every run is here. Times are in milliseconds, and a failover is the run's worst.
- *By watch* is the old `failover_ms` and the new `failover_by_watch_ms`: **compare these two.** *By table* is the new
  `failover_ms`, which times one client's table. *At servers* is `failover_at_servers_ms`.
- *Stolen* is the seconds that the host withheld, summed over the cores. From series 1 on it is each run's, from `/proc/stat`.
- A scenario with no old row ran on the new commit alone. Its old figures come from another series, and so another machine.

## Series 0: e640ff7f and 55904844, seeds 20101 to 20103

55904844 has views, columns, records for followers and clients, ranks and the rule for delivery, but no rounds.
Each pass over all scenarios had 0.7/1.4/8.7 s stolen for the old commit, and 1.1/1.4/2.1 s for the new.

| Scenario | Old, by watch | New, by watch | New, by table | Also |
|---|---|---|---|---|
| crash | 37/43/42 | 61/58/55 | 54/64/48 | |
| lone-survivor | 133/139/145 | | 97/124/98 | |
| lone-survivor, 5 million shards | 891/983/911 | 595/672/640 | 474/583/563 | Missed epochs 4/4/4 to 2/3/3 |
| dense | 970/707/731 | | 181/180/200 | At servers 218/197/186; missed 11/8/10 to 1/1/0; median settle 43/38/31 to 17/17/18 |
| production | 129/98/96 | 81/85/74 | 89/92/83 | |

## Series 1: e640ff7f and 6c5ca629, seeds 20201 to 20203

6c5ca629 has rounds too.

| Scenario | | By watch | By table | Missed | Median settle | Cores | PSS, MB | Stolen |
|---|---|---|---|---|---|---|---|---|
| crash | old | 40/45/34 | | 0/0/0 | 6.3/5.9/6.8 | 3.6/3.5/3.7 | 411/406/407 | 0.3/0.1/0.1 |
| | new | 51/71/49 | 35/70/37 | 0/0/0 | 5.9/6.1/6.3 | 3.4/3.1/3.3 | 351/353/358 | 0.2/0.1/0.1 |
| crash, `pod.groups_per_cell=2` | new | 59/52/56 | 41/56/43 | 0/0/0 | 4.3/3.8/3.8 | 2.7/2.6/2.7 | 345/339/351 | 0.2/0.0/0.1 |
| majority-dies | old | 73/76/74 | | 0/0/0 | 6.1/6.9/6.7 | 3.7/3.7/3.9 | 386/382/380 | 0.3/0.2/0.2 |
| | new | 65/64/65 | 66/78/66 | 0/0/0 | 6.6/5.9/5.5 | 3.3/3.3/3.3 | 345/340/338 | 0.3/0.1/0.1 |
| quick | old | 40/43/43 | | 0/0/0 | 6.1/6.1/5.9 | 6.8/6.6/6.7 | 403/413/405 | 0.6/0.3/0.6 |
| | new | 46/51/62 | 43/42/38 | 0/0/0 | 5.2/5.3/5.8 | 5.9/5.8/5.8 | 354/352/357 | 0.4/0.1/0.2 |
| steady | old | | | 0/0/0 | 3.4/3.0/3.1 | 2.3/2.2/2.3 | 297/299/298 | 0.3/0.1/0.1 |
| | new | | | 0/0/0 | 3.0/3.1/3.0 | 2.1/2.2/2.2 | 271/272/272 | 0.1/0.1/0.1 |
| full-churn | old | | | 0/0/0 | 24/22/23 | 3.7/3.4/3.4 | 660/698/678 | 0.4/0.1/0.1 |
| | new | | | 0/0/0 | 21/20/21 | 2.9/2.9/2.9 | 719/720/737 | 0.1/0.1/0.1 |
| flood | old | | | 6/0/0 | 91/92/91 | 11.0/10.8/11.2 | 2490/2420/2562 | 3.2/0.2/0.3 |
| | new | | | 3/1/1 | 89/96/105 | 10.9/10.9/10.9 | 2288/2104/2349 | 1.5/0.5/0.4 |
| thousand, 14 s | old | 478/404/496 | | 2/1/2 | 20/20/20 | 12.3/11.7/11.9 | 8279/8281/8323 | 1.6/0.3/0.5 |
| | new | 333/352/339 | 340/379/371 | 1/1/1 | 11/11/11 | 9.6/9.4/9.2 | 7222/7238/7249 | 1.3/0.6/0.3 |

| Figure | Old | New |
|---|---|---|
| flood, million moves a second | 4.1/5.3/5.5 | 5.9/6.4/6.7 |
| History of an epoch: steady, kB | 101/102/102 | 78/78/78 |
| crash, kB | 813/821/807 | 456/477/494 |
| majority-dies, kB | 640/664/662 | 400/391/387 |
| quick, kB | 641/683/686 | 400/399/412 |
| full-churn, MB | 14.2/14.3/14.2 | 6.9/6.9/6.8 |
| flood, MB | 50/64/67 | 53/57/58 |
| thousand, MB | 1.41/1.42/1.41 | 1.84/1.83/1.80 |

### Where the time of `crash` goes

These are the six faults of those runs, read from the daemons' logs as `tools/timeline` does, in milliseconds after the fault.

| | Old | New |
|---|---|---|
| Last verdict | 8, 8, 9, 13, 8, 7 | 12, 9, 11, 9, 11, 9 |
| Last group led | 34, 27, 25, 32, 15, 28 | 21, 18, 16, 19, 18, 20 |
| Done (old by watch, new by table) | 40, 33, 43, 45, 30, 34 | 33, 35, 70, 45, 33, 37 |

Takeovers end sooner than they did. The time is lost between the last takeover and the client: 6 to 18 ms before, and 12 to 54 ms now.
Fewer groups do not help. The cause has not been found.

## Series 2: e640ff7f and the pulse thread, seeds 20201 to 20203

The pulse thread was timed at 0f8dd4d5, on top of 402443e1, with real-time priority allowed. Its later figures are in
[Pulses](pulses.md). The host was very busy during the third seed, and the pass reached its time limit before `thousand` reported.

| Scenario | | By watch | By table | Missed | Median settle | Cores | Stolen |
|---|---|---|---|---|---|---|---|
| survivor-short-of-memories, 6 s | old | 1175/1152/1131 | | 5/5/5 | 4.7/4.5/4.6 | 2.2/2.2/2.1 | 0.1/0.1/0.1 |
| | pulse | 91/100/136 | 91/99/135 | 0/0/3 | 5.7/3.6/12 | 1.9/2.0/3.4 | 0.1/0.2/59 |
| bad-links, 7 s | old | | | 0/0/0 | 3.4/3.4/3.3 | 2.6/2.7/2.6 | 0.1/0.1/5.1 |
| | pulse | | | 0/0/0 | 3.0/3.3/5.2 | 2.2/2.4/3.0 | 0.2/0.3/25 |
| stalls, 5 s | old | 98/96/103 | | 0/0/0 | 2.9/3.3/4.7 | 2.4/2.6/3.3 | 0.1/0.2/23 |
| | pulse | 97/97/99 | 97/97/99 | 0/0/0 | 3.1/3.5/4.6 | 2.2/2.3/2.7 | 0.3/0.2/21 |
| half-heard | old | | | 0/0/0 | 2.8/2.8/3.9 | 2.6/2.8/3.5 | 0.1/0.2/27 |
| | pulse | | | 0/0/0 | 3.0/2.9/4.2 | 2.9/3.1/3.3 | 0.7/0.3/16 |
| pile-up, 7 s | old | 64/64/95 | | 0/0/0 | 4.4/4.8/10 | 2.1/2.1/3.1 | 0.1/0.1/43 |
| | pulse | 74/71/74 | 74/71/73 | 0/0/0 | 4.0/4.1/5.1 | 1.9/1.9/1.9 | 0.4/0.1/8.4 |
| crash | pulse | 54/62/133 | 38/63/121 | 0/0/0 | 6.4/5.6/7.8 | 3.7/3.7/4.4 | 0.3/0.1/25 |
| majority-dies | pulse | 65/66/84 | 69/85/130 | 0/0/0 | 7.1/6.4/8.3 | 3.7/3.6/4.2 | 0.3/0.1/28 |
| lone-survivor | pulse | 91/100/118 | 90/100/118 | 0/0/0 | 4.6/4.2/5.0 | 2.0/2.0/2.5 | 0.2/0.1/17 |
| quick | pulse | 63/54/148 | 46/50/108 | 0/0/7 | 5.3/6.8/80 | 6.0/6.0/12.4 | 0.3/0.4/114 |
| steady | pulse | | | 0/0/0 | 3.4/3.2/4.1 | 2.1/2.0/2.3 | 0.2/0.2/16 |
| thousand, 14 s | pulse | 705/728/- | 928/1059/- | 3/3/- | 22/22/- | 16.8/16.8/- | 2.8/1.4/- |

With the pulse thread, `thousand` takes over twice as long to fail over as in series 1, and 7 more cores.
The gain in `survivor-short-of-memories` is that of the whole redesign with the pulse thread: it was not timed without it.

## Series 3: e640ff7f and fd4e8882, seeds 20201 to 20203

fd4e8882 is the whole redesign, without the pulse thread.

| Scenario | | By watch | By table | Missed | Median settle | Cores | PSS, MB | Stolen |
|---|---|---|---|---|---|---|---|---|
| dense | old | 803/1009/996 | | 8/8/9 | 32/26/31 | 7.4/7.5/7.3 | 2815/2767/3107 | 0.9/0.3/0.2 |
| | new | 204/152/366 | 172/158/462 | 2/0/1 | 12/12/12 | 5.7/5.6/6.5 | 2110/2024/2292 | 0.5/0.5/5.8 |
| lone-survivor, 5 million shards, 6 s | old | 871/808/907 | | 4/4/4 | 12/13/13 | 2.9/2.9/2.9 | 1889/1839/1816 | 0.4/0.2/0.2 |
| | new | 472/488/443 | 400/392/368 | 2/2/2 | 7.9/10/12 | 2.6/2.5/2.5 | 913/857/868 | 0.5/0.2/0.1 |
| slow-disks | old | | | 0/0/0 | 8.4/8.2/8.2 | 2.7/2.7/2.7 | 299/301/299 | 0.2/0.1/0.1 |
| | new | | | 0/0/0 | 9.3/8.5/8.7 | 2.7/2.5/2.6 | 260/261/259 | 0.7/0.2/0.2 |
| one-of-thousand, 7 s | old | 465/576/328 | | 2/4/2 | 25/25/26 | 15.3/16.6/15.3 | 8048/8291/7963 | 2.3/8.8/0.9 |
| | new | 164/128/153 | 237/179/193 | 0/0/0 | 11/10/11 | 11.2/10.5/11.6 | 6120/6100/6130 | 2.1/1.6/5.4 |
| thousand-watched, 14 s | old | 1112/847/1449 | | 5/4/7 | 27/28/29 | 16.9/16.2/17.0 | 9739/9557/10053 | 3.1/2.4/1.8 |
| | new | 826/590/926 | 985/719/1055 | 4/3/4 | 15/15/17 | 13.3/12.5/13.4 | 8166/8175/8306 | 2.1/3.2/7.6 |
| crash | new | 66/59/60 | 53/57/47 | 0/0/0 | 6.7/5.9/6.5 | 3.8/3.7/3.9 | 351/355/358 | 0.1/0.2/0.3 |
| production | new | 80/77/72 | 81/76/79 | 0/0/0 | 20/18/19 | 6.9/6.8/6.8 | 391/387/394 | 0.3/0.3/0.9 |
| bad-links, 7 s | new | | | 0/0/0 | 3.4/3.1/3.4 | 2.6/2.5/2.5 | 280/279/281 | 0.1/0.1/0.1 |

| Figure | Old | New |
|---|---|---|
| thousand-watched, needless failovers | 12,851/0/22,265 | 0/0/0 |
| thousand-watched, ballots | 544/584/752 | 118/116/140 |
| one-of-thousand, ballots for each fault | 280/376/268 | 2/0/2 |
| At servers: dense | | 205/154/494 |
| production | | 81/76/75 |
| thousand-watched | | 988/721/1005 |

The old and new failover times of `thousand-watched` overlap, so three runs show no gain there.

## What got worse

- `crash`, by watch: from 34 to 45 ms, to 59 to 66 ms at fd4e8882.
- `quick`, by watch: from 40 to 43 ms, to 46 to 62 ms.
- `flood` misses an epoch in each run. The old commit missed none in its two quiet runs.
- `thousand` stores 29% more history, and `full-churn` takes 7% more RAM.
- `slow-disks` settles about 0.5 ms later.
