# The last check of 0.6.0

A model did this check. It wrote none of the code that it judges. It listed the promises from the requirements and the manual, ran real pods under load and faults, recorded what clients and storage daemons sent and got, and judged that record.

**On dbd70969, which has the last fixes, every promise below held.** An earlier pass, from 9247dd15 on, found one way to lose data, one wrong read, one stall and one silence of `tenure doctor`. All four were mended in between.

```sh
journal/reviews/0.6.0-last-check/check          # Builds, and then takes about 8 minutes on a new seed
journal/reviews/0.6.0-last-check/check large    # 100 servers, for about 90 s
```

It needs the packages of `make test` and of the block device. It exits with 1 if a promise is broken, and keeps each pod's `record.jsonl` and `story.log`. A seed fixes the acts and the draws, but not how they meet the load.

## The promises

[`judge.py`](0.6.0-last-check/judge.py) has the rules about the record, and [`acts.py`](0.6.0-last-check/acts.py) those about commands. No rule judges speed. A wait counts as stuck after 120 s, or after 20 s in the two acts that repeat findings 3 and 4.

| Promise | From | How it was judged |
|---|---|---|
| An instance has one value, for ever | README 1, 3 | All answers to reads, rival proposals and two watches agree |
| A reported decision survives | README 2 | At the end all processes and hosts are killed, the processes lose their files, and every epoch is read again |
| The value was proposed, and a refused one never wins | README 1, the API | Each proposal has its own tag. A value with a tag was proposed for that epoch and not refused, or is carried on |
| One process decides, even with an empty disk | README 4 | All others are killed, and a later epoch is read from it |
| Nothing is decided without a majority | README 5 | With all but two hosts dead, nobody is told of a new epoch |
| A read is linearizable | The API | It is never `UNDECIDED` after anybody was told, and the newest epoch never goes back |
| A watch has no gap or repeat | The API | Each group's epochs follow each other, also across switches of release |
| A memory has at most 8 accessors | The requirements | Every `Status` |
| A version of the pod map names one map | Changing a pod | Standings, cells and racks in every `Status` |
| No two runs share a token | The API | Each `GAINED` has one run, rises, and names the primary that was decided for its epoch |
| Only a member gains a shard | Shards | The set of each `GAINED` has its server |
| A version names one set, and never goes back | Shards | All events and `GetCandidates` agree |
| Every member has every acknowledged write, whoever excuses, drops or adds | The rules of a data path | Daemons note a counter that they hold. Each reading of the sets is compared with those notes. At the end, each member's files are read |
| The key-value store and the volumes are linearizable, and lose no acknowledged write | The replica library, the block device | Each key or block is a register whose writes all differ. All are read again at the end |
| One bad disk loses nothing, and nothing else needs a reset | The replica library | The check runs the reset that a daemon's log advises. Each must follow a blank or old disk |
| `shards` and `shard move` set the homes, and `upgrade` and `--take-back` leave one release | Shards, maintenance | The pod is asked after the command has succeeded |
| A removed server is not needed | Changing a pod | Its disks are destroyed once `server remove` succeeds. It is in no set or homes afterwards |
| A removal waits for a lone copy | Changing a pod | Asked before or after the set shrinks, and repeated through restarts of all processes. The lone disk is then lost |
| A replacement spares a shard's last data | Shards | The other copies' servers are replaced beside a blank member |
| `doctor` reports a map without a quorum | Runbook | In pods of one cell and of two |
| The pod mends itself, and no program ends unasked | Throughout | After each act, every log is whole, every set equals its homes, and every busy shard takes writes |

## The pods

Two lines of random faults overlap each other and most acts. They kill, pause and cut one server, a leader, a set, a rack, most servers or all. They also lose and repeat the key-value daemons' messages.
Between two rests, at most one storage disk and one memory come back blank or old. During removals, additions, replacements, drains and upgrades, a second operator changes homes, moves shards, rebalances copies and shrinks sets.

| Pod | Servers | Load | Acts |
|---|---|---|---|
| `together` | 12 | The key-value store, with excusing | Homes, moves, retiring a rack and adding one, replacing, draining, upgrading, taking back, taking back during a removal, a power cut, one process |
| `one-cell` | 8 | The same | Lone copies, drained last members, no majority, deposed primaries |
| `block` | 12 | 24 volumes at two gateways | Homes, moves, racks, replacing, upgrading, taking back |
| `leaders` | 16 | 100,000 shards, 20,000 proposed at a time. 96 are judged | Leaders die or pause, and so do those who replay their logs |
| `large` | 100, in 13 cells | The key-value store. Its changes pass through the fan-out caches | Homes, moves, leaders, retiring a rack |

## How much

| | The last pass | The first pass |
|---|---|---|
| Programs | dbd70969 | From 9247dd15 to the mends |
| Pods, and their time | 13, in 21 minutes, with seeds 101 to 104 | 39 that were counted, in 80 minutes |
| Acknowledged writes, and reads of the stores | 357,502 and 320,708 | 1,011,939 and 903,084 |
| Answered `Read`, `Propose` and `GetCandidates` calls, the last with those that failed | 90,136, 13,496 and 24,751 | 272,021, 47,528 and 78,722 |
| Instances | 412,896 | 1,207,580 |
| Daemons' events | 77,278 | 228,346 |
| Gains whose set had just lost the last primary, as excusing leaves it | 1,469 | 4,401 |
| Kills, pauses and cuts, each of one or more servers | 448, 274 and 165 | 1,561, 1,065 and 667 |
| Bad networks between daemons | 50 | 216 |
| Blank and old storage disks | 42 and 20 | 119 and 74 |
| Blank and old memories | 9 and 29 | 64 and 91 |
| Racks retired, racks added, servers replaced among faults | 10, 9 and 6 | 35, 34 and 25 |
| Releases taken back | 9 | 34 |
| Advised resets | 56 | 43 |

## Can the check fail?

- It forges the record of `together` in [21 ways](0.6.0-last-check/forgeries.py), and the rule for each must object. All 21 were caught in each run of the last pass. The first run missed one, and that rule was mended.
- It runs the store on a library without the fence, and must find a wrong read. It did with seeds 101 and 103. **With seed 104 it found none,** and a second, simpler search of that record found none either: the old primary steps down if the new one reaches it first.
  That pod now goes on until a read is wrong, for up to 11 rounds in place of 2. It then found one with seed 104. Nobody else has read that change, which touches no pod with the fence.
- It found the four faults below.

## What broke in the first pass

1. **`server replace` could erase a shard's only data. Mended** in 021e77a8 and 1788d2f2. A set had come down to one member, whose disk was then lost. `ok-to-stop`, `drain` and `replace` of the two dropped homes all succeeded without `--force`.
   A volume that waited with a full set and a blank member could be lost likewise. A machine that is switched off first can still be replaced, which [the known limits](../../docs/known-issues.md) say.
2. **A read of the key-value store went back. Mended** in 3bf7b4f0. A lone copy answered reads with a write that still waited for a second copy. Its disk was lost, and the advised reset brought the older value back.
   The block device keeps that behaviour and says so. The judge passes over such a read of a volume, if a reset came before the write's answer.
3. **A shard had no primary while all its daemons ran. Mended** in e138bfba and 21672b85. One server was drained and the other two daemons restarted, so the set became the drained server alone. A `drain` that was under way then never ended.
4. **With two blind cells, `doctor` never named the pod map's log. Mended** in 35319c61. 41ccc6ef had mended only a pod of one cell.

A reset that was answered `CONFLICT` was seen too. It was a known issue, and 679763e1 mends it.
Three runs stopped because the check did not follow `doctor`: twice it lacked a confirmed `vouch` after a power cut, and once the `undrain` of finding 3. It gives both now.

## Not covered

- Speed of any kind, and pods of over 100 servers. The pod of 100 ran once in each pass.
- Recoveries, backups, restores, archives, full disks, torn slots, wrong clocks, zones, TLS, and creating or deleting shards.
- Two bad storage disks at once, `min_copies` other than 2, and forced removals or replacements.
- That an excusal leaves `min_copies` members, since the record cannot tell one from a primary's drop. Only its effects on data are judged.
- That no shard moves in a calm upgrade, and releases that really differ. The later one is the same code with higher numbers, and all servers share one installation.
- Power cuts kill the programs and take their files in RAM, but drop no unsynced write.
- Interim primaries' tokens, other than by the stores' answers. The events of block daemons, killed gateways, rival writers and `block-preempt`.
- The case of 1788d2f2 itself, in which only the replaced server's process is down.
- New ids for blank machines, and read leases, which were not built.
