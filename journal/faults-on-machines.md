# Clocks, power and disks on 48 machines

A separate review checked the promises on 48 machines, with real steps of the clock, losses of power, cut links, and disks that were capped or full. It made four runs, mended what they found, and made them again, one of them twice.
**Every rule of the outside audit held in all nine runs, of 654,000 calls, and the bench found no violation.** The runs still [found three defects](#what-it-found), none of them a wrong answer about a shard.
[The reports](reports/48-machines/faults) are kept, but not the records behind them. [The journal](real-machines-figures.md#clocks-power-and-disks-on-16-machines) has earlier runs on 16 machines.

The servers were 48 VMs of 2 cores in 6 racks, with TLS, and the clients had one of 8 cores. Their network is a tunnel on their own cores, and their speeds vary.
Each VM served two pods with `durability = "disk"` and `init`'s other settings, so one fault hit both. Under one, of 241 shards, the [outside audit](../tests/promise-check/audit/README.md) recorded every call.
Under the other, of 250,000, the bench ran `scenarios/steady.toml`. Each run ended with a restart of every process, after which the audit read all of history back.

```sh
tests/outside/elsewhere.py record small/pod.json record --seconds 224     # make the faults meanwhile
tests/outside/elsewhere.py check record spans.txt                         # --help has the format
tenure bench scenarios/steady.toml --pod large/pod.json --seconds 224 --faults faults.txt
```

The tables are of the second pass: 4d47d2a for the runbook, and otherwise 10436c8 with the mended client of 3c23776. **Later commits were not checked here,** among them one that changes how leaders behave on slow disks.
A **wait** is the longest time for which the audit saw no new epoch of some group, from 0.3 s after the fault. In each row with a wait, every group had to fail over and take a move, unless it had to refuse. Each figure is of one run.

## Processes, clocks and cuts

[The report](reports/48-machines/faults/mixed.txt) is of 224 s.

| Fault | Wait |
|---|---|
| 25 processes killed; then 36 paused, and resumed | 0.36 s |
| All but one paused, and resumed; then all but one killed | 0.44 s |
| In each cell one clock an hour ahead and one an hour behind, for 96 s. The only process has just started, on a machine that is ahead | 0.40 s |
| With those clocks: two memories and the first process of each cell killed | 0.47 s |
| With those clocks: two racks cut from two others; the first server of each cell cut from all memories | 0.43 s |
| With those clocks: each cell cut in halves; three racks do not hear two others | 0.89 s |
| With those clocks: six memories of each cell paused for 6 s. Nothing may be decided, and nothing was | Throughout |
| Two servers of each cell come back with empty disks; then two with old disks | 0.22 s |

The run also cut random links for 8 s, and killed and paused random processes and memories for 24 s. Only the rules of safety applied to those.
The bench counted 178 missed epochs of 1,120. Most came while some groups reached too few right clocks, and so went at [half pace](clocks.md), or had no majority.
Its worst failover was 1.8 s, and it counted 1,660 needless ones.

## Power

Three times every program was killed with its connections open, unsynced writes were dropped beneath the file system, and the witnesses were deleted. The kernels ran on ([report](reports/48-machines/faults/power.txt)).

| Who came back, after 14 s | What happened |
|---|---|
| All | Every group resumed by itself |
| All but one of each cell, which never returned | The groups that lacked a memory resumed after the minute's wait, with the alarm, and replaced it |
| All but eight more, which never returned | The seven groups with three memories refused. `tenure vouch`, as `doctor` gave it, resumed every group and the pod map in a second |

Then `tenure server replace` put blank memories in all 14 places, and `doctor` was content within 20 s. Nothing that had been reported was lost.

## Slow and full disks, loss and jitter

Disks were capped in operations a second, which the two pods shared ([report](reports/48-machines/faults/disks.txt)).

| Fault | Wait |
|---|---|
| 200 on all | 0.49 s |
| 20 on all, and the first process of each cell killed. `doctor` blamed the disks | 5.4 s |
| Every server loses 5% of what it sends | 0.23 s |
| All that any server sends is up to 20 ms late | 0.69 s |
| 30 ms of jitter, and 5% each of loss, reordering and copies; 25 processes killed | 1.4 s |

Then every file system was filled to its last block. Nothing was decided, and old epochs were read in every group, also after a restart of every process and of six whole servers.
`tenure backup` worked before and after that. Each memory was then moved to a larger disk, as [the runbook](../docs/runbook.md#tenurediskfilling) says, and the pods resumed with no vouch and no recovery.

The bench counted 41,439 needless failovers in this run, and 21,788 in that of the power cuts. Its first example in each came as groups resumed, long after their primaries had been restarted. We did not trace them.

## The runbook

Under load, these did as the documents say ([report](reports/48-machines/faults/runbook.txt)):

- `status`, `doctor`, `history`, a full and an incremental `backup`, and `restore` as a check of the file;
- `server drain` of a rack, its restart, `server undrain` and `rebalance`, whose moves the bench counts as needless;
- new certificates, a new token and its retirement, a reload of a damaged file, and turning the archive on;
- `server replace` at a new address, `server add` and `server remove`;
- `recover` after six disks of a cell were rolled back, and then `--restart-map`. That cell refused until then.

`tenure shards` ran after the load. We did not restore onto machines, upgrade, lose an archive, or run with `keepalive` or under systemd.

## What it found

| Defect | Seen as |
|---|---|
| The C++ client never found a lone survivor that was no standby and had once been down, under gRPC's `poll` strategy | With 4d47d2a the bench had no epoch for 10 and 12 s, until the others returned ([report](reports/48-machines/faults/mixed-4d47d2a.txt)). The audit's own clients were served throughout |
| `tenure vouch` said that the pod map had resumed while it still waited | Twelve replacements failed after it ([report](reports/48-machines/faults/power-b779160.txt)) |
| `tenure history` dated restarts an hour late, long after a clock had been ahead | "started 3457.995 s later" |

Each is mended, with a test, and is in [the journal](bugs.md). In the first pass a lone survivor was also so busy when the others returned that they declared it dead. A rescuer's steps have since been made shorter (92926fc), and the second pass did not show that.

The first run of the power cuts had a mistake: no group was left with only three memories, so its check of a refusal was empty. Three more starts of that run were abandoned, because a VM had vanished, and so was one of the disks, beside it.
[The other first runs](reports/48-machines/faults/first-pass.txt) were on VMs that their hosts often starved, and had up to 59,297 needless failovers.
