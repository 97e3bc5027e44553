# The figures of 0.4.0

*Superseded by [those of 0.6.0](figures-of-0.6.0.md), for the workloads that were run again.*

65d42f14 ("new") is timed here in turn with 6c51a194 ("old") and the first version, a7f3dac. No run had a violation, and the new commit made no needless failover.
It is quicker than the old one in nearly every row, but **only one target for failover time is met in every run.**

## Method

One fresh virtual machine with 32 cores (AMD EPYC) ran nothing else. For each of the seeds 43001 to 43003, the commits took turns at each row, with no warm-up.
Each ran its own bench on the new commit's scenario files, with the settings of `tools/targets.toml`, as this does:

```sh
tools/targets crash --seeds 43001 43002 43003 --against ../old/build/bin/tenure -- --seconds 8
```

- The runs are short, and meet one to three faults. A full run's worst may be worse. Every run is here, with its worst failover in ms.
- **The older benches stop the clock when a plain watch has the news.** The new one waits for a client's table, so compare them with *by watch*.
- A star marks a run that had 2.7 to 5.4 s stolen by the host. The others had 2 s at most, unless a row says otherwise.
- Short runs may understate history. The old commit wrote 100 kB an epoch here, and 156 in a separate review's run.

## The targets

| Row, seconds | Old | New | New, by watch | Target | Missed epochs, old → new | Cores, old → new |
|---|---|---|---|---|---|---|
| majority-dies, 8 | 71/75/75 | 67/84\*/65 | 67/66/65 | 62 | 0 | 3.6/3.8/3.7 → 3.3/3.7/3.4 |
| lone-survivor, 9 | 161/137/129 | 91/88/90 | 105/102/102 | 70 | 0 | 1.9/2.0/2.0 → 1.9/1.8/1.8 |
| lone-survivor-of-5-million, 6 | 905/821/807 | 217/171/168 | 430/373/342 | 120 | 5/4/4 → 2/1/1 | 3.1/2.8/2.6 → 2.4/2.2/2.1 |
| survivor-short-of-memories, 6 | 1,193/1,175/1,128 | 71/71/64 | 85/79/74 | 75 | 5/5/5 → 0 | 2.3/2.1/2.0 → 2.1/1.9/1.8 |
| crash, 8 | 47/40/45 | 32/27/31 | 35/28/32 | 20 | 0 | 3.8/3.5/3.6 → 3.9/3.5/3.6 |
| production, 8 | 105/88/95 | 77/76/73 | 85/97/89 | 70 | 0 | 6.8/6.7/6.8 → 6.7/6.7/6.8 |
| dense, 8 | 678/831/866 | 123/100/120 | 144/123/132 | 100 | 6/9/8 → 0 | 6.7/7.2/6.5 → 5.0/4.8/5.0 |
| quick, 8 | 36/51/49 | 28/40/47 | 28/39/41 | 25 | 0 | 6.8/6.6/6.7 → 6.0/5.7/5.6 |
| quick-one-victim, 8 | 21/33/19 | 19/33/19 | 18/32/18 | 20 | 0 | 7.7/7.4/7.4 → 6.1/5.9/6.0 |
| one-of-thousand, 9 | 314/281/285 | 76/51/53 | 48/46/40 | 30 | 1/0/2 → 0 | 14.2/14.3/13.9 → 8.7/8.8/8.9 |
| thousand, 17 | 555/493/520 | 377/364/356 | 376/340/350 | 150 | 3/2/2 → 1/1/1 | 13.9/14.0/13.9 → 10.9/11.0/11.1 |
| thousand-watched, 17 | 990\*/796/1,073 | 776\*/770/753 | 711/774/666 | 200 | 5/10/6 → 3/3/4 | 17.7/17.0/17.2 → 13.9/13.8/13.7 |
| feed-dies, 7 | | 67/75/65 | 69/67/67 | 70 | 0 | 3.8/3.4/3.5 |
| production-writable, 8 | | 121/123/101 | 138/126/119 | | 0 | 7.8/7.7/7.6 |
| dense-writable, 5 | | 112/204/218 | 178/180/193 | | 1/2/1 | 6.2/6.1/6.0 |

| Other figures | Old | New | Target |
|---|---|---|---|
| production, at servers | | 89/96/90 | 70 |
| dense, at servers | | 136/131/131 | 100 |
| thousand-watched, at servers | | 1,054/849/763 | 200 |
| production-writable, until writable | | 228/206/200 | 80 |
| dense-writable, until writable | | 252/276/281 | 81 |
| dense, median settle | 24.5/23.8/26.9 | 11.9/10.7/13.3 | 10 |
| flood, 5 s: million values a second | 3.9/3.9/4.4, missed 2/2/2 | 6.6/6.9/6.8, none missed | 10 |
| flood-on-8-cores, 4 s | One run: 1.0, missed 13, needless 26,493 | 3.4/3.7/3.9, missed 2/2/1 | None missed |
| steady, 5 s: cores | 2.6/2.4/2.5 | 2.1/1.9/2.1 | 0.9 |
| steady: history, kB | 100/101/100 | 78/79/78 | 80 |
| full-churn, 5 s: history, kB | 14,206/14,266/14,336 | 6,895/6,850/6,830 | 7,000 |
| full-churn, median settle | 25/28/27 | 21/23/20 | |
| one-of-thousand: ballots in three exits | 576/520/440 | 0/2/0 | 48 |
| thousand: MB | 7,819/7,759/7,856 | 8,058/8,078/8,140 | 6,500 |
| thousand-watched: needless failovers | 15,471/0/98 | 0/0/0 | 0 |

**Worse than the old commit,** and not traced: the RAM of `thousand`; the worst settle time of `production` (101/66/88 → 164/115/151) and of `majority-dies` (66/63/65 → 75/80/76);
moves on time in `thousand-watched` in one seed (96.1% → 94.0%); and one run of `crash` for a client that waits for the tick (216 → 393).

**The first version** took 203/203\*/201 in `majority-dies` and 269/253\*/242 in `lone-survivor`, where it missed one epoch. `steady` took 3.7/3.5/3.5 cores, and `full-churn` settled in 34/32\*/30 at the median.
In one run each, `one-decision` took 10.6 cores, `amnesia` 3.2, `stale-and-torn` 5.5 and `blackout` 3.2. Its `thousand` gave no report within 62 s.

## The other scenarios, once each

A cell reads [7d14aac8](tuning-figures.md) → new, with another seed and machine. Only `last-of-thousand` missed epochs.

| Scenario, seconds | Failover | Cores |
|---|---|---|
| last-of-thousand, 10, with **37 s stolen** | 911 → **2,022**; missed 9 → 19 | 3.0 → 3.7 |
| daemons-die, 5 | 81 → 77 | 3.1 → 3.1 |
| stalls, 4 | 97 → 97 | 2.0 → 2.1 |
| hot-corner, 7 | 302 → 304 | 0.5 → 0.5 |
| late-and-early, 5 | 15 → 15 | 0.8 → 0.7 |
| pile-up, 6 | 69 → 67 | 1.7 → 1.7 |
| quick-epochs, 4 | 47 → 46 | 0.7 → 0.8 |
| seven-copies, 6 | 69 → 71 | 0.9 → 1.0 |
| stale-and-torn, 4 | 63 → 62 | 3.6 → 3.8 |
| bad-links, 7 | | 2.2 → 2.2 |
| one-decision, 3 | | 8.5 → 9.5 |
| amnesia, 5 | | 1.9 → 1.8 |
| blackout, 11\* | | 2.7 → 3.0 |
| half-heard, 7 | | 2.8 → 2.9 |
| flat, 4, with 10 s stolen | | 4.3 → 5.4 |
| slow-disks, 4 | | 2.0 → 2.1 |
| steady-on-2-cores, 4 | | 0.8 |
| slow-permissions, 5 | 66 | 3.5 |
| churn-and-faults, 5 | 67 | 3.0 |

One disturbed run cannot tell whether `last-of-thousand` has become slower. `production-writable` has: it took 205/171/168 then, in runs of one fault and not two.

## Twenty minutes at 15 ms

This ran earlier, at ea40bda8, on another such machine: six runs of 200 s, with the seeds 41001 to 41006. The pod of `quick` ran under load with no fault, beside 64 threads that spin at ordinary priority, and took 4.6 to 5.6 cores. No epoch was missed. Pulses are due every 3 ms, and 99% came within 3.1.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Needless failovers | 0 | 0 | 0 | **4,588** | **25,872** | 0 |
| Longest gap between two pulses, ms | 100 | 15 | 102 | 102 | 102 | 10 |
| Seconds of CPU that the VM's host stole | 18.6 | 1.7 | 2.2 | 0.9 | 1.6 | 1.4 |

The false alarms came 146 and 135 s into their runs. After each run, etcd and Tenure ran for 20 s at a time beside the same 64 busy threads. etcd's beats had real-time priority, and its members a leader's.

| System and timeout | Needless failovers in each run | Cores |
|---|---|---|
| etcd, 10 ms | 0/0/0 | 3.5 to 4.1 |
| etcd, 15 ms | 10,238/0/0/0/0/0 | 3.0 to 3.7 |
| etcd, 25 ms | 0/10,428/0 | 2.2 to 2.5 |
| Tenure, 10 ms | 0/0/0 | 6.3 to 6.6 |
| Tenure, 25 ms | 0/0/0 | 3.5 to 3.8 |

**The cause of the gaps of 100 ms is not known.** The first guess was a lock of the pulse thread, since little time was stolen. But one core that stops for 100 ms adds only 0.1 s to that count,
and etcd's beats, which take no lock, raised false alarms too. On another busy VM, neither 80 s of the pod nor 150 s of `cyclictest` had a gap of over 16 ms. The next step is `cyclictest` beside the soak itself.

## Not run

The timeout at which each of Tenure and etcd raises no false alarm was not found, and `tools/sweep` was not run again. The rest ran only once, near 6501e0c4, on a VM with a load of 60 to 100 from other work:

| | |
|---|---|
| fio's longest write with 9 of 16 silent and `--least-copies 1`; in a drain | 112 ms; 35 ms. No write was lost |
| `tools/measure-idle-link 50` | 8.0 ms a second |
| `create_shards --seconds 6` | p50 1.2 ms, p99 5.3, worst 118 |
| `drop_candidates --rounds 2` | 19 and 35 ms |
| `last_process` | 1.2 s |

No random shape (`tools/targets --vary`) was timed.
