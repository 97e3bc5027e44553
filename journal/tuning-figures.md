# The figures after tuning

7d14aac8 is timed here against 7549fc11, which has [the redesign](redesign-figures.md) but neither [pulses](pulses.md) nor
[the shorter waits](failover-hops.md). All 30 scenarios ran, and no run had a violation. The new commit made no needless failover.
`crash`, `dense`, `one-of-thousand` and the slowest rescues are quicker, and `production` is slower.
**No target for failover time is met in every run,** unless by the one run of `quick-one-victim`, which rounds to its limit.

## Method

One fresh virtual machine with 32 cores (AMD EPYC) ran nothing else. For each of the seeds 30901 to 30903, the old commit ran its
scenarios and then the new one did, with no warm-up. Rows that are no scenario have the settings of `tools/targets.toml`.

```sh
tools/measure crash 30901 -- --seconds 5
```

- A run meets only its scenario's first faults, and often just one. A full run's worst may be worse.
- Every run is here. Times are the run's worst failover, in ms. A target is for the time by table, unless it says otherwise.
- **The host disturbed the old commit's first pass.** A star marks a run that had 7 to 74 s stolen, and shows no gain.
  Every other run had under 4 s stolen.

## Three seeds

| Scenario, seconds | | By table | By watch | Cores | Target | Also |
|---|---|---|---|---|---|---|
| majority-dies, 5 | old | 68/65/68 | 66/64/68 | 3.9/3.4/3.2 | | |
| | new | 70/66/65 | 66/67/65 | 4.0/3.4/3.2 | 62 | |
| lone-survivor, 6 | old | 119/92/86 | 124/91/86 | 2.5/2.0/1.8 | | |
| | new | 90/69/84 | 112/78/78 | 2.2/1.9/1.8 | 70 | |
| crash, 5 | old | 38/36/38 | 53/60/59 | 3.4/3.4/3.2 | | |
| | new | 29/25/28 | 29/28/31 | 3.7/3.2/3.2 | 20 | |
| quick, 5 | old | 43\*/30/49 | 41\*/33/33 | 7.2/6.1/6.0 | | Needless failovers 6,013\*/0/0 |
| | new | 37/30/30 | 36/31/36 | 5.7/5.7/5.5 | 25 | |
| production, 5 | old | 113\*/82/87 | 104\*/77/78 | 7.9/6.4/6.2 | | At servers 111\*/78/79; needless 1,424\*/1,613/0; missed epochs 2\*/0/0 |
| | new | 84/91/89 | 82/87/86 | 6.5/6.5/6.4 | 70 | At servers 100/92/90 |
| production-writable, 5 | new | 98/92/98 | 101/93/92 | 7.9/7.3/7.3 | Writable 80 | Writable 205/171/168 |
| feed-dies, 7 | new | 76/78/68 | 66/67/68 | 3.7/3.5/3.4 | 70 | No shard left out |
| steady, 6 | old | | | 2.3/2.1/2.0 | | History 78/78/77 kB |
| | new | | | 2.3/2.0/1.8 | 0.9 cores; 80 kB | History 77/77/78 kB |

No other run of these missed an epoch.

## One or two seeds

A cell reads old → new, and *Seed* is the last digit.

| Scenario, seconds | Seed | By table | By watch | Missed | Cores | Target | Also |
|---|---|---|---|---|---|---|---|
| dense, 5 | 1 | 465\* → 114 | 382 → 157 | 4 → 0 | 6.1 → 5.2 | 100 | At servers 495 → 157; median settle 12.3 → 13.5 |
| | 3 | 178 → 129 | 161 → 146 | 0 | 4.6 → 4.6 | | At servers 181 → 147; median settle 11.9 → 10.2 |
| dense-writable, 5, new only | 2, 3 | 280/184 | 256/160 | 2/1 | 6.0/5.5 | Writable 81 | Writable 568/240 |
| lone-survivor-of-5-million, 6 | 1 | 413 → 170 | 492 → 396 | 2 → 2 | 2.8 → 2.1 | 120 | |
| survivor-short-of-memories, 6 | 1 | 1,106 → 82 | 1,107 → 72 | 5 → 0 | 2.2 → 1.9 | 75 | |
| quick-one-victim, 5 | 2 | 20.0 → 20.0 | 20 → 19 | 0 | 6.6 → 5.8 | 20 | |
| one-of-thousand, 5 | 3 | 161 → 51 | 119 → 21 | 0 | 9.7 → 8.6 | 30 | No ballots, so no takeover was timed |
| thousand, 13 | 1 | 885\* → 451 | 559 → 374 | 2 → 1 | 12.8 → 8.7 | 150; 7 cores; 6,500 MB | PSS 7,249 → 7,883 MB |
| thousand-watched, 13 | 2 | 845 → 774 | 680 → 681 | 3 → 3 | 12.7 → 11.6 | 200 | At servers 799 → 975 |
| last-of-thousand, 10 | 3 | 1,402 → 911 | 2,943 → 1,808 | 14 → 9 | 3.5 → 3.0 | | |
| flood, 6 | 1 | | | 13\* → 0 | 11.1 → 10.9 | 10 million moves a second | 3.0 → 6.0 million; needless 10,366 → 0 |
| full-churn, 6 | 1 | | | 0 | 3.3 → 2.6 | 7,000 kB | History 6,835 → 6,928 kB |
| daemons-die, 5 | 1 | 85 → 81 | 65 → 82 | 0 | 3.1 → 3.1 | | |
| stalls, 4 | 1 | 97 → 97 | 97 → 97 | 0 | 2.7 → 2.0 | | |
| hot-corner, 7 | 2 | 302 → 302 | 302 → 303 | 0 | 0.6 → 0.5 | | |
| late-and-early, 5 | 2 | 22 → 15 | 22 → 15 | 0 | 0.8 → 0.8 | | |
| pile-up, 6 | 2 | 60 → 69 | 61 → 70 | 0 | 1.8 → 1.7 | | |
| quick-epochs, 4 | 3 | 48 → 47 | 48 → 47 | 0 | 0.7 → 0.7 | | |
| seven-copies, 6 | 3 | 71 → 69 | 72 → 69 | 0 | 0.9 → 0.9 | | |
| stale-and-torn, 4 | 3 | 61 → 63 | 61 → 63 | 0 | 4.0 → 3.6 | | |
| bad-links, 7 | 1 | | | 0 | 2.6 → 2.2 | | |
| one-decision, 3 | 1 | | | 0 | 7.7 → 8.5 | | |
| amnesia, 5 | 2 | | | 0 | 2.1 → 1.9 | | |
| blackout, 11 | 2 | | | 0 | 2.7 → 2.7 | | Both leave every shard out, since the pod must refuse |
| half-heard, 7 | 2 | | | 0 | 2.4 → 2.8 | | |
| flat, 4 | 3 | | | 0 | 6.2 → 4.3 | | |
| slow-disks, 4 | 3 | | | 0 | 2.2 → 2.0 | | |

## What got worse

No cause was traced. Only the first has more than one run behind it here.

- `production`, against the old commit's two quiet runs: by watch from 77 and 78 to 82 to 87, and at servers from 78 and 79 to 90 to 100.
- `thousand` takes 9% more RAM. Its 451 by table is also worse than the 340 to 379 of 6c5ca629, on another quiet machine.
- `thousand-watched` at servers, from 799 to 975.
- `pile-up` by 9 ms, much as when pulses were first timed, and `daemons-die` by watch, by 16.
- `half-heard` takes 0.4 more cores, and `one-decision` 0.8.

The old commit's `production` made 1,613 needless failovers in a quiet run. Three short runs do not show that the new one cannot.

## Not run

No scenario ran at its full length. These rows did not run: `block-device`, `block-device-drain`, `flood-on-8-cores`,
`steady-on-2-cores`, `slow-permissions` and `churn-and-faults`.
