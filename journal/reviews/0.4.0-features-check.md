# The promise check of Serve, shards, zones and maintenance

A separate review, which wrote none of their code, ran [the promise check](../../tests/promise-check/README.md) and tried the new calls by hand.
The builds also had the pulse thread and the C++ client's new transport.
**No run lost a decision, gave two values for an instance, or gave one token to two runs.** Two bugs in `Serve` could have cost a data path its writes. Both are mended.

## What is newly promised

| Promise | In [the list](../../tests/promise-check/promises.md) |
|---|---|
| `Serve` gives each token once, tells true sets in order, and drops a copy only as it was asked | D23, D37, D170 to D172, D174 |
| A planned move is a hand-over | D173 |
| Rival drains can all be stopped, their memories keep their places, and an announced restart moves nothing | D150 to D152 |
| A request id makes one shard, a number has one at a time, and nothing of a deleted one touches its successor | Those of `come_and_go` |
| No zone has a majority, and all goes on without one | That of `feed_dies` |

No daemon of the check had changed a set through `Serve`, said that a copy was out of sync, or broken its stream. `--serve` now does, with three rules of its own.

## What it found

| Bug | Found by | State |
|---|---|---|
| When the pod refused one shard's part of an `OutOfSync`, the process repeated it for the whole group. Another shard lost a copy that had since been refilled and added | Reading, then a real pod | Mended |
| `tenure shards` and `server replace` changed a held shard's candidates with no event. The daemon went by the old copies, and its next `OutOfSync` overwrote the operator's list | The same | Mended |
| A change that added a server, and an `OutOfSync` right after it, ran in the opposite order | The same: 10 tries of 10 in C | Mended |
| After a drain that was called off, the next one sent no `RELEASE` | The same | Mended |
| `server remove` and `replace` left a shard's last copy on a drained server | The same | Mended |
| The mending of the first four dropped the guard that keeps a successor's set from a deleted shard's tenure | Reading | Mended |
| With all loops of 48 but one stuck, other cells' groups were rescued only after 1.6 s, when their pulses had stopped. Calls were `UNAVAILABLE` | 930006 | [Mended](../bugs/cell-of-stuck-loops-is-not-rescued.md). With a first mending, two cells of six were still that late in 930018 |
| In an announced restart a shard can get its new token and keep a client's tag | 930010, and two more runs of that act alone | [Mended](../bugs/announced-restart-keeps-a-tag.md) |
| With syncs of 500 ms under load, the newest epoch is 3 to 12 s old, so no table answers. 6c51a194 has the same lag | 930004, and one of three runs of `slow_disks` alone | Open: `tables-stall-on-slow-disks-under-load` |

The trials of the first five were repeated at 3e11eda4, and none showed its bug.

## The runs

All had disk durability, on 32 cores with a load average of 60 to 165. No failed run was repeated on the same build.

| Commit | Seed | Servers | Flags | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|---|---|
| 6e5e5b17 | 930001 | 5 | 3 candidates, archives | 8 | 46,953 | 101 | Held, but ended early: one host had archived nothing after 60 s, since the log grew too slowly |
| | 930002 | 16 | 3 candidates, keepalive, TLS, rollbacks 2 | 39 | 105,612 | 571 | Held |
| | 930003 | 7 | Serve; chosen acts | 5 | 16,809 | 33 | Held |
| | 930004 | 7 | Serve | 48 | 144,043 | 379 | **`library_is_served` broken** |
| 3705a371, with zones | 930006 | 48 | 3 candidates, zones of 21, 21 and 6 | 37 | 108,378 | 1,357 | **`answered` broken** |
| 6242a679, with births | 930008 | 5 | 3 candidates, archives | 40 | 129,701 | 371 | Held |
| | 930009 | 7 | `rival_drains` | 3 | 25,361 | 40 | Held |
| | 930010 | 16 | The examples in C and Go, TLS; rivals and restarts | 9 | 33,434 | 154 | **`restart_renews` broken** |
| | 930011 | 16 | Serve, TLS, rollbacks 2, going home | 43 | 112,940 | 560 | **`healthy_keep_shards` broken** |
| 3e11eda4 | 930012 | 5 | Serve | 21 | 84,931 | 239 | Held |
| | 930014 | 16 | `come_and_go`, `majority` | 11 | 20,030 | 165 | **`refusal_has_cause` broken** |
| | 930015 | 48 | Zones; `feed_dies`, `replaced` | 10 | 18,405 | 260 | Held |
| | 930017 | 16 | Serve, going home | 14 | 29,741 | 172 | Held |
| 57086eb8, and a rescue of stuck cells | 930018 | 48 | Zones; `stuck_loops` | 3 | 8,989 | 205 | **`answered` broken** |

`volumes.py --seconds 100 --least-copies 2` ran with seed 930005 at 6e5e5b17, and 930013 at 3e11eda4. In 992 faults they wrote 103,813 blocks and read 250,244, and none was wrong.

In two further trials of 40 s, five rivals created and deleted six numbers under `Serve` daemons that also spoke for tenures which were over. Processes died, and the second had drains, rebalances and announced restarts.
Of 1,696 births none had two winners, and no event had another birth's token or set.

## Rules that were wrong

- **`healthy_keep_shards`** took every move home ahead of its tick for a failover. All 1,383 in 930011 followed a `RELEASE`. Its author now allows one only for a tenure that the daemon released.
- **`refusal_has_cause`** did not know that a proposal for a deleted shard is refused. Its author now allows that only where the number may have been vacant, and 930014's record then holds.
- **`copies_that_rejoined_stay`**, which is new, at first took an answer for that of the daemon's last change. 930004's record holds with that put right.

This review read the first two changes, and finds them as strict as the promises.

## Gaps

- `rival_drains` checks nothing if some set has one copy, since every drain is then refused. It had no case in two of the five long runs that played it.
- `--serve` calls no server out of sync in a pod with drawn candidates. D173 and D174 have no rule, and no rule asks that a group moves to a better place.
- The block device was not yet on `Serve`, and no run had weights. Groups were small, no pod had over 48 servers, and no speed was judged.

## After the last fixes

Another separate review repeated the check at df89a4a8, beside a full CI, with a load average of about 90 to 235. No seed was run twice.
**No record shows a lost decision, two values for an instance, or one token in two runs.** Six of twelve runs held, five broke a rule, and one ended early.

| Seed | Servers | Flags | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| 931001 | 48 | Plain | 33 | 90,839 | 860 | Held |
| 931002 | 48 | Zones, 3 candidates | 4 | 14,275 | 235 | **`no_guess` and `recovery_keeps` broken.** Not read back |
| 931003 | 16 | Serve, going home | 28 | 88,301 | 382 | **`sets_in_order` broken** |
| 931004 | 16 | Keepalive, TLS, rollbacks 2 | 23 | 54,585 | 396 | **`deadline_brings_answers` broken** |
| 931005 | 16 | The examples, TLS | 16 | 46,950 | 224 | Held |
| 931008 | 5 | Archives | 25 | 90,490 | 224 | Held |
| 931009 | 48 | Zones; `stuck_loops`, `feed_dies`, `cuts` | 12 | 29,804 | 398 | Held |
| 931010 | 5 | Serve | 27 | 84,886 | 182 | Held |
| 931011 | 16 | Weights of 1, 4 and 20, going home | 24 | 77,761 | 547 | **`restart_moves_nothing` broken** |
| 931012 | 48 | Zones, Serve, TLS | 12 | 50,762 | 380 | **`heals`, `healthy_keep_shards` and `copies_that_rejoined_stay` broken.** Not read back |
| 931013 | 16 | Archives, keepalive, 3 candidates | 17 | 47,747 | 267 | No breach, but `tenure fault` failed. Not read back |
| 931014 | 8 | `few_bad_disks` | 10 | 15,513 | 43 | Held |

| Seed | What the record and the logs show | State |
|---|---|---|
| 931002 | Four groups went on after `old_copies`. They were just those of their cell on the memory that started first, and their leader had only been paused. That fits [the refill that D118 allows](../bugs/old-copies-test-raced-with-a-refill.md), which no log shows. No value changed, and a proposal from after the copy was read back | The act's pause does not close that race. Unchanged |
| 931003 | `server replace` took its server out of a set that an `OutOfSync` had left. The rule knew only sets that a call had named | The rule is mended. This review read the change and finds it as strict. The record then holds |
| 931004 | One proposal with a deadline of 0.5 s got `DEADLINE_EXCEEDED`. The recorder saw that 0.33 s late, and the machine stood still 0.27 s later | Probably starvation. Not proven |
| 931011 | Nine shards went home at a tick 166 ms after the pod had ended the restart. The act counts the restart until `restart end` exits, which was 54 ms later still | The act's window is too long. Unchanged |
| 931012 | In all five breaches of `copies_that_rejoined_stay`, the daemon's own next change dropped the copies. It had sent that before the last one's `DECIDED` | The rule is wrong. Unchanged |
| | Each server that lost shards had the verdict `daemon_late`. All 48 daemons are threads of the recorder | Probably starvation. Not proven |
| | After its reads had failed, a memory's copy of history ended 39 s after the disk was mended, and 3 s after the check gave up. The scrub copies the log's tail one entry at a time. In 931014 no such act took over 9 s | Open, and not reproduced |
| 931013 | `tenure fault` needs the gauges of every server, also of one that is only starting | Open: `fault-fails-while-a-server-is-added` |

`volumes.py --seconds 100 --least-copies 2`, with seed 931006, wrote 49,040 blocks and read 120,414 in 522 faults, and none was wrong.
`tests/from-the-guide`, with seed 931007, had no breach in 51,892 calls and 82 faults.

The C++ client sent no call to a stand-in gRPC server whose certificate had the wrong name, address or authority, had expired, or was not yet valid. With a right one its calls arrived.
`tenure status` and `tenure watch` were tried, by name and by address.
