# The promise check of views, records, ranks and rounds

A separate review ran [the promise check](../../tests/promise-check/README.md) while failover and liveness were being replaced. It wrote none of their code.
**No run lost a decision or gave two values for an instance.** One run broke two rules: one by a known issue, and one by a small bug that is new to the list.
No commit below has the pulse thread. [The check was repeated](#the-check-again-after-the-last-fixes) after the last fixes.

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

## The check again, after the last fixes

Another separate review, which wrote none of the code, repeated the check with new seeds. It changed no rule, act or limit, and repeated no run.
**No run lost a decision or gave two values for an instance. One run broke D53, by a bug that is still open.**
The list of promises was compared with the brief, the README, tests/promises.md, and this release's changes to the API's and the protocol's documents. It needed no change.

All had disk durability, and most ran beside the full CI. fd4e8882 differs from ec197559 only in the simulator's auditor. 0bd7ff0a changes the libraries' hedges.

| Commit | Seed | Servers | Flags | Acts | Calls | Faults | Tables' answers | Result |
|---|---|---|---|---|---|---|---|---|
| a71d78ea | 92001 | 16 | 3 candidates, keepalive, TLS, rollbacks 2 | 49 | 174,612 | 700 | 1,380,384 | Held |
| ec197559 | 92002 | 48 | The same | 48 | 147,458 | 1,339 | 3,638,889 | **D53 broken** |
| | 92003 | 16 | 3 candidates, archives | 49 | 172,016 | 966 | 9,878,475 | Held |
| | 92004 | 5 | 3 candidates, archives | 39 | 177,740 | 420 | 1,980,140 | Held |
| | 92006 | 16 | Any server, going home after 2 s | 34 | 127,041 | 643 | 846,299 | Held |
| 0bd7ff0a | 92007 | 24 | 3 candidates; chosen acts | 8 | 15,726 | 138 | 144,298 | Held |
| | 92008 | 7 | Any server, epochs of 2 s, so that `failover_reaches` has cases; chosen acts | 5 | 34,330 | 32 | 81,685 | Held |

`volumes.py --seed 92005 --seconds 100 --least-copies 2` at ec197559 had 651 faults. It wrote 139,986 blocks and read 312,924, and none was wrong.

**D53.** After a blackout, 39 answers of C++ tables had an epoch that was 4.1 s old. [The bug](../bugs/table-passes-for-current-after-an-outage-beside-a-slow-clock.md) is older than the redesign, and is now a known issue.
Every other number that has a rule held, and had a case in some run. That includes D47, and D85 and D114, which 81003 broke.

**Gaps.** The promises that the list leaves to the bench, the audit or a check by hand were not checked. Groups were small, no pod had over 48 servers, and no speed was judged.
Each long run ended by its time, so none is sure to have played every act. 0bd7ff0a had only two short runs, and nothing shows that a hedge went to a third server in them.
