# The first checks of 0.7.0

Six tests by models that wrote none of the code. Three tried 8629ae68 for about an hour, and three read the fixes and tried to break them for about half an hour. All ran the unchanged programs as separate processes, on one busy machine, so none says anything about speed.
Each find has a file in [the list of bugs](../bugs/README.md) if it is mended, and otherwise a row in [the known issues](../../README.md#known-issues).

| Test | Commit | What held | Finds |
|---|---|---|---|
| A record of clients' calls, with real data | 8629ae68 | 971,177 acknowledged writes and 1,186,117 reads under 7,631 faults and 8,413 commands, in 70 runs | 1 |
| The library, the examples and the clients | 8629ae68 | 763,000 acknowledged writes in about 990 rounds of faults, and 2.4 million answers of tables | 7 |
| The operator's tools, in pods with TLS | 8629ae68 | 233,000 writes through 49 restores, 41 recoveries and 10 upgrades | 7, of which one is among those above |
| Stamps, greetings and the block device's forks | 080b88e1 | Four upgrades from 0.6.0 under writes, 241,000 writes under 212 faults, and 243 resets | 4 |
| The takeover's rule, changes of homes, and upgrades | ba378c33 | 193,000 writes in 267 rounds of faults, and six upgrades from 0.6.0 under load | 8 |
| The proof of copies | The first form of aee36c09 | The record's check again, with 818,048 calls under 785 faults. 46 rolling wipes | 4 |

Random faults lost no write of a shard that still existed. Every find came from reading the code. Sixteen of them lay in the fixes themselves, so the mends that followed need such a check too, and have had none.

In two runs of the last record, the primary of a deleted shard answered calls that named no `born`, while its process was dead or paused.

## Tests that the fixes changed

The last three tests also read each existing test that their commits had changed. These were found looser.

| Test or check | How | State |
|---|---|---|
| `ReplicaRun`'s excuse for held reads | It applies to every seed, since every seed now holds lone reads | It follows from the rule |
| `ReplicaRun::follow_advice` | It follows every notice, and so no longer failed a run on a false one | Open. A check of each notice against the disks fails seeds 28, 34, 78, 87, 122, 134, 164, 199 and 300, and may itself be too strict ([the patch](../alternatives/check-notices-of-blank-disks.patch)) |
| Two cases of `ReplicaTrouble` | Members without the set's version wait beside a blank home, where they went on | It follows from the rule, and is a needless wait if that home is new |
| `tests/stored/test_opening.py` | It forces the removals that earlier releases had begun, which used to end by themselves | Open |
| `RosterOracle` | It asks for no copies if the leaver is no member and no primary wrote the set, where it asked for two | Open |
| `ServedDaemons` | No simulated daemon is silent in a pod without `keepalive` | Open |
| `tests/clients/test_moving.py` | It forces a drain, and does not assert that the plain one is refused | Open |
| The simulator's `upgrades` | It does not repeat a switch that is overtaken, so fewer seeds may switch | Open |

Nobody else has read the changes to `Reads.WhatIsCutOffARunningHostsLogIsALossUntilItIsWrittenAgain`, to `tests/block/test_without_processes.py`, to `tests/defects`, or to `tests/documents/test_references.py`.

## Leads

- `bench-scenarios_b` failed once beside builds and a second run of pods: 104 servers on TCP left five epochs unfinished, and an operation on a memory took 281 ms at the median. That looks like the open collapse under load, and was not traced.
- Twice, a checker found that a client table's `since` differed by an epoch between Python and C++, once around a recovery. No primary and no data was wrong, and the checker may be at fault.
- In one timed run of 9247dd15, 36,186 shards of the dense pod had no live copy in their sets, though only one server was down at a time ([the figures](../cost-of-0.7.0.md)).
- A store that fills in pieces and drops repeated writes may diverge, since a write to a half-filled copy meets partial data.
- The advice to reset may name a copy that was half filled in place, if a clean one has the same stamp.
- A fork may be lost if the primary records another server's copy as the source, and cannot stamp it.
- Daemons of 0.7.0 in a pod of 0.6.0 are not told of resets, so a reset there neither waits nor forks.
- `tenure shard list` and doctor count an unconfirmed member as a copy for 5 s, which the check of a command does not.
- After `replace --disk-is-lost --confirm`, shards still wait for `tenure server lost-disk`. Given just after a recovery, that command succeeds and does nothing.
- A silent group's first refusal advises `--force`, which is then refused too.
- In a pod without daemons, a plain `remove` left a shard with one copy, where the manual says two.
- After a leap of 60 years, a pod's backup cannot be restored.
- With a shard of 2 GiB no Python daemon ends any more, but its fill did not finish in 120 s.
- The proof of the earlier bug "writes of a host that lost power replace its successor's" now hangs, since it opens a volume while a write lies on one disk, and such an opening waits. `test_queued_writes_of_a_silent_client_do_not_replace_its_successors` holds that promise.
