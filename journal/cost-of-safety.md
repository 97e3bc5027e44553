# What the safety fixes of 0.4.0 cost in time

Two sets of runs compared 6c51a194, the release 0.3.0 ("old"), with commits on the way to 0.4.0 ("new").

- **Full runs of d3c50da5, on a calm host, show no slowdown** in `dense`, `majority-dies`, `production`
  or `thousand`, and no violation. `dense` and `thousand` miss epochs on both builds, and their failovers
  are far from the target of 100 ms.
- **Short runs of the earlier 4e24f582, on a host that was short of CPU,** had `dense` slower on the new
  build with each of three seeds, and both builds broke the progress rule in it once. The scenarios of
  250,000 shards or fewer showed no clear cost. Those of a thousand servers varied too much to tell.

The sets differ in the commit, the seeds, the length and the host's load, so they do not show why the
slowdown went away. Nor do they show that the new build copes with a starved host as well as the old.
Commits after d3c50da5 were not timed.

## Full runs of d3c50da5

The machine was virtual: 32 cores of an AMD EPYC, Linux 6.18.44. It ran nothing else, but its host had
other tenants. Old and new took turns, with the seeds 9271, 9272 and 9273. Both ran the new commit's
scenario files at full length, in the table's order. No run was killed, dropped or repeated. With the
two commits checked out side by side as `old` and `new`, in each:

```sh
make build
../new/tools/measure dense 9271 --tenure build/bin/tenure --keep reports --limit-s 90
```

In each turn of about 173 s, the machine's cores waited for the host's for this many seconds in all:
old 19.3 / 3.5 / 2.0, new 2.8 / 3.4 / 6.2. Each cell has the three seeds in order.

| Scenario | Build | Violations | Missed epochs | Needless failovers | Worst failover, ms | Median settle, ms | Cores |
|---|---|---|---|---|---|---|---|
| `dense` | old | 0 / 0 / 0 | 39 / 26 / 21 | 0 / 0 / 0 | 903 / 993 / 874 | 49.3 / 42.3 / 39.2 | 8.7 / 7.0 / 7.1 |
|  | new | 0 / 0 / 0 | 27 / 24 / 25 | 0 / 0 / 0 | 929 / 784 / 918 | 38.5 / 40.1 / 40.5 | 7.7 / 7.4 / 7.1 |
| `majority-dies` | old | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 78 / 74 / 71 | 7.2 / 7.1 / 6.9 | 4.2 / 3.9 / 3.9 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 70 / 72 / 74 | 6.6 / 6.9 / 7.6 | 4.2 / 4.0 / 4.0 |
| `production` | old | 0 / 0 / 0 | 0 / 0 / 0 | 23526 / 0 / 0 | 103 / 95 / 96 | 25.6 / 21.9 / 21.8 | 7.8 / 7.0 / 6.9 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 92 / 103 / 95 | 23.4 / 22.3 / 23.4 | 7.2 / 7.2 / 7.2 |
| `thousand` | old | 0 / 0 / 0 | 8 / 6 / 3 | 0 / 0 / 0 | 703 / 585 / 471 | 27.3 / 26.2 / 23.7 | 15.6 / 14.6 / 13.6 |
|  | new | 0 / 0 / 0 | 3 / 6 / 3 | 0 / 0 / 0 | 481 / 500 / 538 | 22.4 / 23.4 / 22.7 | 14.0 / 14.2 / 14.1 |

Each fault's failover, in ms:

| Scenario | Build | 9271 | 9272 | 9273 |
|---|---|---|---|---|
| `dense` | old | 565, 894, 456, 834, 647, 812, 903 | 792, 993, 728, 935, 683, 905, 813 | 561, 874, 516, 679, 514, 726, 632 |
|  | new | 635, 832, 179, 814, 661, 678, 929 | 732, 534, 771, 775, 645, 784, 735 | 653, 793, 481, 657, 657, 918, 626 |
| `majority-dies` | old | 71, 62, 67, 67, 62, 64, 67, 65, 72, 68, 78, 60, 66 | 71, 63, 66, 68, 62, 65, 66, 60, 74, 69, 69, 63, 63 | 71, 61, 65, 68, 60, 65, 66, 61, 65, 69, 66, 63, 64 |
|  | new | 70, 66, 66, 69, 65, 66, 65, 63, 65, 65, 69, 59, 65 | 72, 61, 65, 67, 63, 62, 67, 59, 69, 66, 69, 60, 62 | 65, 62, 65, 67, 58, 64, 68, 62, 63, 70, 67, 74, 66 |
| `production` | old | 100, 89, 87, 103, 79, 91, 95, 73 | 95, 78, 83, 81, 74, 82, 87, 74 | 96, 83, 78, 87, 80, 84, 84, 76 |
|  | new | 92, 84, 79, 92, 78, 84, 84, 74 | 103, 78, 79, 85, 77, 76, 81, 103 | 95, 82, 77, 86, 77, 84, 86, 74 |
| `thousand` | old | 505, 703 | 457, 585 | 471, 456 |
|  | new | 481, 470 | 500, 462 | 538, 463 |

No median of the first table is worse on the new build than the old build's range. Memory (`pss_mb`) is
1% to 2% higher in two scenarios: 531 to 534 MB against 519 to 528 in `majority-dies`, and 8,992 to 9,108
against 8,879 to 8,934 in `thousand`.

The old build's first turn waited longest for the host, which widens the old range. About 10 s of that
wait (steal time in `/proc/stat`) fell on `production`, the one run with needless failovers. Three runs
give no tail, and cannot show a difference smaller than their spread.

## Short runs of 4e24f582

### Method

The machine was virtual: 32 cores of an AMD EPYC, 125 GiB, Linux 6.18.44. It ran nothing else, but its
host had other tenants. Old and new took turns, with the seeds 8141, 8142 and 8143. Both ran the new
commit's scenario files. With the two commits checked out side by side as `old` and `new`, in each:

```sh
make build
../new/tools/measure dense 8141 --tenure build/bin/tenure --keep reports --limit-s 75 -- --seconds 9
```

Runs were shortened to 9 s, except `thousand` and `thousand-watched` (14 s), `blackout` (12 s), and
`steady`, `one-decision`, `full-churn` and `flood` (7 s). A turn ran the scenarios in the table's order,
and began no more after 300 s.

**The host was short of CPU during the third seed.** In each turn the machine's cores waited for the
host's for this many seconds in all: old 138 / 148 / 2,678, new 156 / 220 / 998. It is not known which
scenarios the waits fell on.

### Figures

Each cell has the three seeds in order. K: the run was killed at the limit of 75 s and gave no report.
S: the run was skipped, because its turn had used up its 300 s.

| Scenario | Build | Violations | Missed epochs | Needless failovers | Worst failover, ms | Median settle, ms | Cores |
|---|---|---|---|---|---|---|---|
| `crash` | old | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 37.8 / 46.1 / 39.2 | 6.1 / 6.2 / 6.9 | 3.54 / 3.39 / 3.27 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 36.7 / 41.0 / 74.2 | 5.9 / 6.4 / 8.3 | 3.35 / 3.50 / 4.25 |
| `majority-dies` | old | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 73.6 / 71.1 / 74.2 | 7.2 / 6.2 / 6.5 | 4.32 / 3.68 / 3.52 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 69.8 / 67.6 / 84.0 | 6.2 / 6.1 / 8.0 | 3.59 / 3.72 / 4.39 |
| `quick` | old | 0 / 0 / 0 | 0 / 0 / 0 | 35230 / 0 / 0 | 47.0 / 44.5 / 50.3 | 8.4 / 5.5 / 5.1 | 8.98 / 6.68 / 6.18 |
|  | new | 0 / 0 / 0 | 0 / 0 / 1 | 0 / 0 / 55934 | 41.7 / 48.5 / 83.1 | 5.9 / 6.0 / 16.6 | 6.69 / 6.97 / 10.00 |
| `production` | old | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 104.0 / 105.4 / 105.4 | 24.6 / 21.4 / 20.1 | 7.12 / 6.32 / 6.27 |
|  | new | 0 / 0 / 0 | 0 / 0 / 6 | 0 / 0 / 24181 | 100.9 / 115.7 / 244.6 | 21.7 / 22.6 / 53.1 | 6.95 / 6.92 / 8.96 |
| `dense` | old | 0 / 0 / 3 | 8 / 7 / 18 | 0 / 0 / 63718 | 689.8 / 658.4 / 825.5 | 24.2 / 28.7 / 63.9 | 6.61 / 6.57 / 7.93 |
|  | new | 0 / 0 / 16 | 26 / 8 / 30 | 0 / 0 / 53850 | 1497.5 / 864.1 / 16248.6 | 589.6 / 33.0 / 18618.0 | 9.79 / 7.08 / 8.74 |
| `lone-survivor` | old | 0 / 0 / 0 | 0 / 0 / 1 | 0 / 0 / 0 | 139.9 / 123.6 / 203.2 | 5.0 / 4.0 / 10.2 | 1.97 / 1.80 / 2.76 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 144.4 / 141.4 / 190.4 | 5.0 / 5.5 / 8.3 | 2.15 / 2.03 / 2.45 |
| `survivor-short-of-memories` | old | 0 / 0 / 0 | 9 / 9 / 9 | 0 / 0 / 0 | 1180.5 / 1131.9 / 1175.2 | 6.1 / 4.3 / 7.2 | 2.09 / 1.82 / 2.38 |
|  | new | 0 / 0 / 0 | 9 / 10 / 9 | 0 / 0 / 0 | 1176.9 / 1188.1 / 1163.1 | 5.0 / 6.3 / 5.7 | 2.04 / 2.11 / 2.07 |
| `thousand` | old | 0 / 0 / 0 | 3 / 2 / 39 | 0 / 0 / 147182 | 537.7 / 536.4 / 2237.5 | 25.3 / 24.3 / 262.1 | 12.79 / 12.33 / 20.28 |
|  | new | 0 / 0 / 0 | 2 / 47 / 7 | 0 / 633615 / 73 | 543.8 / 2317.5 / 1135.5 | 22.4 / 1336.8 / 40.3 | 12.97 / 21.02 / 15.57 |
| `thousand-watched` | old | 0 / K / K | 8 / K / K | 21414 / K / K | 1644.2 / K / K | 29.4 / K / K | 17.12 / K / K |
|  | new | 0 / 0 / 0 | 8 / 4 / 14 | 9274 / 6913 / 32764 | 1647.3 / 967.3 / 2381.5 | 28.9 / 28.0 / 42.4 | 17.04 / 16.06 / 19.07 |
| `one-of-thousand` | old | 0 / 0 / 0 | 14 / 1 / 39 | 58038 / 0 / 508993 | 1060.6 / 281.8 / 3672.8 | 38.0 / 23.4 / 1483.8 | 20.47 / 14.10 / 20.49 |
|  | new | 0 / 0 / 0 | 3 / 2 / 10 | 0 / 0 / 7531 | 315.6 / 317.2 / 915.0 | 23.5 / 25.4 / 36.0 | 14.91 / 15.04 / 18.13 |
| `steady` | old | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 3.4 / 3.2 / 3.7 | 2.36 / 2.40 / 2.69 |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 2.9 / 2.9 / 3.2 | 2.10 / 2.21 / 1.93 |
| `one-decision` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | - / - / S | 1.3 / 1.1 / S | 8.87 / 9.73 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 1.2 / 1.0 / 1.2 | 8.81 / 9.68 / 8.72 |
| `full-churn` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | - / - / S | 25.2 / 25.9 / S | 3.50 / 3.65 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 22.3 / 25.3 / 24.6 | 3.39 / 3.49 / 3.42 |
| `flood` | old | 0 / 0 / S | 0 / 6 / S | 0 / 0 / S | - / - / S | 94.9 / 99.5 / S | 11.11 / 10.74 / S |
|  | new | 0 / 0 / 0 | 2 / 4 / 3 | 0 / 0 / 0 | - | 93.6 / 103.6 / 99.8 | 11.00 / 10.99 / 10.30 |
| `amnesia` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | - / - / S | 3.2 / 3.6 / S | 2.34 / 2.88 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 3.0 / 3.6 / 3.3 | 2.26 / 2.59 / 2.01 |
| `bad-links` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | - / - / S | 3.8 / 3.4 / S | 2.49 / 2.68 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | - | 2.9 / 3.4 / 3.1 | 2.28 / 2.37 / 2.14 |
| `blackout` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | 0.0 / 0.0 / S | 9.3 / 8.4 / S | 2.92 / 2.71 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.0 / 0.0 / 0.0 | 7.9 / 8.1 / 8.6 | 2.93 / 2.54 / 2.45 |
| `stale-and-torn` | old | 0 / 0 / S | 0 / 0 / S | 0 / 0 / S | 60.8 / 63.1 / S | 9.3 / 11.1 / S | 4.40 / 4.57 / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 61.2 / 61.8 / 61.7 | 10.8 / 11.2 / 11.8 | 5.23 / 4.31 / 4.18 |
| `stalls` | old | 0 / S / S | 0 / S / S | 0 / S / S | 96.9 / S / S | 3.2 / S / S | 2.26 / S / S |
|  | new | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 96.0 / 96.4 / 97.1 | 3.3 / 3.7 / 3.2 | 2.42 / 2.42 / 2.08 |

### Violations

`dense` with seed 8143 had 3 on the old build and 16 on the new. Only the first example of each was kept:
"progress: group 1 never settled epoch 33, though it has a live process and its memories" on the new,
and the same of group 25 and epoch 59 on the old. The rules of the other 17 are not known. The host's
shortage may explain them, but that was not shown, and the runs were not repeated.

### Worse than the old range

- **`dense`.** Every new worst failover (864 to 16,249 ms) is above every old one (658 to 826 ms). With the
  two calmer seeds it is 2.2 and 1.3 times the old. The medians of missed epochs, settling and cores are
  above the old range too. Both builds are far from the target of 100 ms.
- **`thousand`, once.** With seed 8142 the new build failed over needlessly 633,615 times and missed 47
  epochs, in one of the calmer turns. The old build had such storms too: in `thousand` with the third
  seed, and in `one-of-thousand` with the first and third.
- **`production`, perhaps.** The median of the worst failovers is 116 ms, against 104 to 105. The first
  seed was faster than the old build, and the third fell in the host's shortage.
- **Memory in `flood`** (`pss_mb`) is about 8% higher: 2,593 / 2,610 / 2,551 MB against 2,393 / 2,386.
- The medians of settling in `flood` and `stale-and-torn` are above the old range by 1% or less, and
  `stalls` has only one old run to compare with.

**A guess at the cause in `dense`:** e2179708, "Let a leader decide by its log's lists and roster alone".
It replaced the lookup of a shard's candidates, which a failover makes for each shard that it moves, and
`dense` has 20 times the usual shards on each server. Nothing was profiled or bisected. Full runs of
`dense` on that commit and its parent would test the guess. The full runs above include that commit
and show no slowdown, so they do not support it.

### Better than the old range

- `steady` settles in 2.9 ms against 3.2 to 3.7, on 2.10 cores against 2.36 to 2.69.
- The worst failover of `majority-dies` is 70 ms against 71 to 74.
- `bad-links`, `full-churn` and `blackout` settle 2% to 9% sooner than the better of two old runs.
- `thousand-watched` finished all three times. The old build was killed twice, for a reason not known.

The first three are medians, and small enough to be noise.

### What these runs cannot show

Three short runs give no tail, and nothing that builds up over time. The shortening cut off these faults:

| Scenario | What did not happen |
|---|---|
| `crash`, `majority-dies`, `quick`, `production`, `dense`, `lone-survivor`, `survivor-short-of-memories` | Every loss of processes after the second |
| `one-of-thousand` | Every kill after the third |
| `thousand`, `thousand-watched` | The return of the 501, and their second loss |
| `amnesia` | Five of seven faults, with the corrupt memories and the kill of all processes |
| `bad-links` | The repeats, the end of the one-way cut, and the power loss |
| `blackout` | The power loss of the whole pod |
| `stale-and-torn` | The cut of three racks, the phase of decisions at once, and later repeats |
| `stalls` | Later repeats |

Ten scenarios were left out for time: `daemons-die`, `flat`, `half-heard`, `hot-corner`, `last-of-thousand`,
`late-and-early`, `pile-up`, `quick-epochs`, `seven-copies` and `slow-disks`.
