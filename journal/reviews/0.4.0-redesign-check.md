# The promise check of views, records, ranks and rounds

A separate review ran [the promise check](../../tests/promise-check/README.md) while failover and liveness were being replaced. It wrote none of their code.
**No run lost a decision or gave two values for an instance.** One run broke two rules: one by a known issue, and one by a small bug that is new to the list.
No commit below has the pulse thread, and none is the release's last.

## What the check gained

- Three C++ tables are asked for every shard every 10 ms, and each answer that differs from the last, or is half a second later, is judged. The default table must also show a new epoch after each fault.
- `table_never_goes_back` holds every table to rising epochs.
- `stuck_loops` stops only the main thread: of a leader, and then of all processes but one.
- `old_copies` now pauses the processes while the copies start. It had asked for a refusal even where a leader had refilled a copy, which D118 allows. That race is no longer staged.

## The runs

All had disk durability, on 32 cores with a load average of 50 to 240. Each act was played once at most, and no failed run was repeated.

| Commit | Seed | Servers | Flags | Acts | Calls | Faults | Tables' answers | Result |
|---|---|---|---|---|---|---|---|---|
| e920dddc, before views | 81001 | 16 | 3 candidates | 23 | 68,316 | 409 | Only Python's | Held |
| 55904844, with views | 81002 | 5 | 3 candidates, archives | 45 | 195,189 | 423 | 1,850,270 | Held |
| | 81003 | 16 | Any server, keepalive, TLS, rollbacks 2 | 50 | 159,433 | 643 | 1,419,061 | **Two rules broken** |
| | 81004 | 7 | Any server; `stuck_loops`, `old_copies`, `relist` | 3 | 19,770 | 55 | 58,463 | Held |
| | 81006 | 48 | 3 candidates | 28 | 62,207 | 1,093 | 1,728,624 | Held |
| db223fdd, with rounds too | 81011 | 48 | Any server, keepalive, TLS, rollbacks 2 | 33 | 102,609 | 1,023 | 2,829,749 | Held |
| | 81012 | 16 | 3 candidates, archives | 38 | 140,425 | 626 | 7,742,744 | Held |

`volumes.py --seed 81005 --seconds 100 --least-copies 2` at 55904844 had 593 faults. It wrote 133,094 blocks and read 295,119, and none was wrong.

## The promises

| Result | Numbers |
|---|---|
| Broken in 81003 by `removed_gain_nothing` | D85, D114 |
| Broken in 81003 by one wait of `progress` | D74 in substance. The rule also stands for B6, B10, D10, D25, D26, D31, D36, D62, D63, D66, D67, D69, D75, D76, D79 and D81 |
| No case in any run | D47 |
| Held | Every other number that has a rule, and D109 to D111 as far as `volumes.py` goes |
| Not checked | Those that the list leaves to the bench, the audit or a check by hand |

**A late seal keeps a removed server.** Servers 17 and 18 were each given a shard at once, for epoch 1741, and were removed 8 s before its tick. That value rightly stands.
A power cut then spanned the tick, and epochs 1742 and 1743 were sealed as unchanged, with the removed servers. The same seal moved both shards in 1744.
docs/protocol.md says that a late seal never keeps a primary that is no longer a candidate. `Assigner::next_seal` asks `may_name_outsiders` and `allows`, and neither looks at the roster.
It needs a shard for which any server will do, and it touches only epochs that were over when they were sealed. The rule is unchanged.
It is mended: `next_seal` asks the roster too, and `DroppedPrimary.ThatWasRemoved…` failed before that.

**A fast clock prolonged a recovery.** Two memory hosts' clocks were 30 s ahead, so two recovered groups waited for about 43 s, and the check allows 30.
That is [a known issue](../bugs/one-fast-clock-prolongs-a-recovery.md). Neither breach came from the machine's load.

## Plain use

At 55904844 the quick start's faults and restart, `doctor` and `history` worked for an unprivileged user. At db223fdd a bare `tenure up`, which `make run` runs, settled all 250,000 shards.
Two pods of 6c51a194, with 0 and 3 candidates, were stopped with about 1,000 shards in unsettled failovers, some two deep. 55904844 read all of their 5,988 recorded instances as the old release had.

## Gaps

- The pulse thread. Without it a stuck loop is much like a pause. `stuck_loops` also does not ask that a short stall moves no shard.
- Groups here are small, so large tables, their slices and the library's folding threads are not reached. Nor are pods above 48 servers, with fewer groups and more cells than hubs.
- The timeout was 300 ms, and no speed was judged. No rule says which eligible server a view must choose.
