# What the fixes of 0.5.0 cost

## Time

4e677a79 and d386668c took turns on one fresh virtual machine with 32 cores (AMD EPYC), with `tools/measure SCENARIO SEED -- --seconds 10` and the seeds 51001 to 51003.
Each figure is a run's worst, in ms. No run had a violation or a needless failover.

| Scenario | Failover before | After | Settle before | After | Missed epochs before | After |
|---|---|---|---|---|---|---|
| `majority-dies` | 67, 67, 65 | 68, 63, 65 | 73, 74, 74 | 78, 73, 75 | None | None |
| `lone-survivor` | 96, 92, 82 | 91, 88, 85 | 106, 103, 87 | 128, 123, 111 | None | None |
| `production` | 143, 89, 96 | 76, 81, 80 | 392, 129, 120 | 162, 159, 141 | 3, 0, 0 | None |
| `dense` | 275, 120, 125 | 120, 100, 114 | 491, 137, 151 | 205, 179, 177 | 5, 0, 0 | 2, 0, 0 |

The host withheld 94 s of CPU during the first series of 4e677a79, and under 4 s during each of the others.

Failover is no slower. **The worst settle is 20 to 40 ms later in three scenarios, and `dense` missed two epochs in one run.** [The cause](bugs/seals-wait-for-news-and-miss-epochs.md) has since been taken out.

9977b0ae then took turns with 4e677a79 in the same way, with the seeds 53001 to 53003. Again no run had a violation or a needless failover.

| Scenario | Failover before | After | Settle before | After | Missed epochs before | After |
|---|---|---|---|---|---|---|
| `majority-dies` | 77, 70, 78 | 65, 65, 96 | 79, 76, 74 | 74, 76, 97 | None | None |
| `lone-survivor` | 111, 85, 96 | 81, 97, 153 | 122, 103, 104 | 96, 113, 98 | None | None |
| `production` | 126, 96, 107 | 117, 89, 82 | 280, 100, 131 | 129, 143, 88 | 1, 0, 0 | None |
| `dense` | 164, 112, 127 | 143, 146, 126 | 414, 139, 150 | 184, 207, 151 | 3, 0, 0 | 0, 1, 0 |

The host withheld 45, 3 and 5 s from the series of 4e677a79, and 10, 7 and 3 s from the others. **`dense` still missed one epoch, by 7 ms.** Neither that nor the failovers of 96 and 153 ms are traced.

d0daef9c took turns with 4e677a79 with the seeds 54001 to 54003, on a calm host. No run had a violation or a needless failover.

| Scenario | Failover before | After | Settle before | After | Missed epochs before | After |
|---|---|---|---|---|---|---|
| `majority-dies` | 66, 71, 66 | 64, 65, 75 | 76, 79, 73 | 78, 75, 73 | None | None |
| `lone-survivor` | 101, 86, 92 | 100, 99, 99 | 111, 95, 106 | 107, 113, 116 | None | None |
| `production` | 91, 87, 97 | 86, 91, 89 | 102, 94, 96 | 100, 103, 105 | None | None |
| `dense` | 118, 127, 125 | 107, 120, 124 | 155, 137, 149 | 201, 168, 173 | None | 1, 0, 0 |
| `crash` | Not run | 36, 29, 30 | | 35, 26, 32 | | None |
| `thousand` | Not run | 376, 377, 379 | | 26, 29, 59 | | None |

**New primaries get their own lists later than in 4e677a79.** In `dense` that took 207, 174 and 181 ms, against 158, 145 and 155. In `production` it took 107, 103 and 113 ms, against 93, 102 and 92.
`dense` missed an epoch by 1 ms while the host withheld only 0.3 s, so stalls do not explain that miss. The cause is not traced.

One profile of `dense` each, on a crowded machine with the seed 56001, shows no more work in all: the servers' main threads had 17,400 samples at 4e677a79 and 16,011 at 6b0a3bfc. A reading gives four suspects:

| Suspect | Why |
|---|---|
| Huge pages begin at a heap of 77 MiB, and not 11 (`heap.cc`) | [That was expected](real-machines-redesign.md) to cost a large heap about 25 ms where pages are cheap |
| A fan-out cache with subscribers has a leader's priority (`Node::is_waited_for`) | Leaders then have less of the cores while they list and seal |
| Each listed shard is checked for a vacancy (`as_listed`) | It had 85 samples, or 170 ms of CPU, over all leaders and two mass failovers |
| A seal looks for orphans before it places them (`may_place_orphans`) | It is a second pass, though it ends at the first orphan that moves |

A trial build of 6b0a3bfc could undo each suspect alone. It took turns with 4e677a79 in `dense`, with the seeds 57001 to 57003. The last two suspects seemed too small to matter and were not timed.
No run had a violation or a needless failover.

| Build | Failover | Settle | Own lists | Missed epochs | Seconds that the host withheld |
|---|---|---|---|---|---|
| 4e677a79 | 135, 138, 128 | 158, 158, 166 | 160, 158, 167 | None | 2.0, 0.1, 0.2 |
| Nothing undone | 150, 136, 129 | 205, 191, 172 | 207, 197, 174 | 1, 0, 0 | 6.5, 2.4, 0.1 |
| Huge pages from 11 MiB | 129, 128, 134 | 169, 164, 164 | 172, 168, 164 | None | 1.7, 0.9, 0.3 |
| No priority for a fan-out cache | 122, 149, 143 | 172, 192, 175 | 182, 197, 178 | None | 0.5, 0.5, 0.6 |

**Early huge pages nearly restore the old times**, and the priority does not. Three runs are no proof: the build with nothing undone always ran before the other two, and its two slow runs lost the most CPU to the host. With the calmest seed, huge pages gained only 8 ms.

468b167d took turns with 4e677a79 with the seeds 55001 to 55003. No run had a violation or a needless failover.

| Scenario | Failover before | After | Settle before | After | Missed epochs before | After |
|---|---|---|---|---|---|---|
| `majority-dies` | 65, 69, 75 | 67, 69, 66 | 74, 80, 79 | 74, 74, 78 | None | None |
| `lone-survivor` | 83, 91, 102 | 86, 99, 92 | 98, 97, 116 | 103, 114, 104 | None | None |
| `production` | 110, 93, 91 | 90, 81, 89 | 154, 116, 128 | 110, 108, 141 | None | None |
| `dense` | 142, 120, 127 | 110, 122, 119 | 149, 127, 151 | 170, 163, 179 | None | None |

The host withheld 25, 1 and 7 s from the series of 4e677a79, and 2, 7 and 4 s from the others. The worst failover is no slower, and CPU use is about the same. `dense` writes 4.4 MB of history in an epoch, against 7.3.
**`dense` still settled 21 to 36 ms later.** Its new primaries had their own lists after 177, 169 and 182 ms, against 150, 146 and 157. In `production` that took 103, 108 and 106 ms, against 114, 96 and 97.
These runs precede 4ea39841, which gives a pod of a million shards or more its early huge pages again.

48aac047, which has that commit, took turns with 4e677a79 with the seeds 58001 to 58003. The host withheld over 500 s from each of the last four series, and both builds then missed up to 38 epochs and had needless failovers in `production`. No run had a violation.
Only the first seed says anything, and not for `dense`, where the new build lost 36 s to the host and missed 3 epochs:

| Scenario | Failover before | After | Settle before | After |
|---|---|---|---|---|
| `majority-dies` | 65 | 68 | 73 | 74 |
| `lone-survivor` | 82 | 81 | 89 | 96 |
| `production` | 90 | 76 | 93 | 143 |
| `dense` | 120 | 227 | 147 | 551 |

## Formats and the protocol

Format 4 and wire version 7, so the upgrade is a stop and a start. Seals, checkpoints and buffers have fields that e258ea16 and d9f2a862 cannot read, so there is no way back to either. Each process syncs one small file every 4 s.

## Availability

More commands refuse, and [the changelog](../CHANGELOG.md) lists them. A shard whose live candidates are all drained has no primary. An operator's addition to a set costs a takeover.
A recovery just after a restart waits up to 5 s longer. Each bug's entry has the rest.

## What the first fixes broke

Three separate attempts to break them found 41 more bugs, of which about ten were new with the fixes. Most came from guesses: who had written a block, whether a set's change was a move,
and what a file's presence proved. Recording the fact mended those.
