# A second reading of the tests that the redesign changed

A separate review, which wrote none of the code, read every test, checker, transcript and workload that was changed or deleted from e640ff7f to 76645907.
It asked of each whether the old one was wrong or held a mechanism that is gone, and whether the new one is as strict. New files were read only where they replace something.

**No change was found to hide a wrong answer.** Several were looser than they had to be. Those marked **Restored** are strict again, and the system passes them.

## Fault tests in the simulator

| Test | Change | Verdict |
|---|---|---|
| `CellWithoutConnections.*`, `BrokenRing.*` | Chains of visitors are gone, so a read may be `UNAVAILABLE` within 250 ms | The outcome was given up on purpose. But **too loose**: every call to another cell was excused, even between two healthy cells. **Restored:** `has_way` excuses only a call that neither a connection nor the proxy can carry |
| The broken ring of three cells | Folded into that of four | Its cuts were staged nowhere. **Restored** as `HoldsNoCallThoughItsProxyHasNeitherItsMemoriesNorConnections` |
| `…AndItsLeaderFlaps` | 40 decided reads became 40 answers in time, and 40 decided reads through the shard's own cell | Right: that read has no way now. `test_closed_ports.py` shows that both libraries get round a refusal |
| `DISABLED_FlappingHeir` | Deleted | Right: it held the stand-in, and failed. Its successor was run once with its 1,500 rounds, and passed |
| `DISABLED_RingBrokenTwice`, `DISABLED_RestartInLongBrokenRing` | Enabled, for the new promise | Right, with the narrower excuse. The calls that failed still fail, but promptly |
| `OldMapLeft.IsNotBorneOutByAServerThatMissedTheChange` | The wire drains before the reinstallation | Right. Run again with the old staging, the servers do get the newest map, so the test's premise was void. Recovery is refused and nothing is written off. **That staging runs again**, as `ForksNoGroupThoughMessagesOutliveTheReinstallation` |
| `AnyMoment.AListStopsTheRemovalOrIsRefusedAfterIt` | May hear `kUnavailable` once | The old test was wrong: that answer is the guard which `kSetDespiteRetirement` removes. But **too loose**: a request that hung for 10 s would have passed. **Restored:** an answer in 2 ms, and the removal 1 ms later. Three cases are decided, one is put off, and eight are refused |
| `Loss.IsNotCountedFromATimeThatIsFarAheadOfMostMemories` | 200 rounds for 20 | Right, and no kinder. Only the proof that the race was staged had failed. 200 rounds give 7 refusals, and without the guard there can be none. It still depends on chance |
| `RestartUnderFutureStamps`, `LateProcess`, `StallAcrossADeadline`, `CallWithNoDeadline` | Enabled, or share a helper | The same times and assertions |
| `late-process-holds-a-status-for-half-a-minute` | Simulated, with 10 s for 15 | Stricter, though no longer on real processes |
| `last-beat-outlives-its-verdict` | A seed became a `VectorTest` | Right: the seed had taken another course. No whole pod stages it |
| `AFormerLeaderSaysWhoLeadsNow`, `Newcomer.IsToldOfALargePod…` | Decode a `Round` | As strict |
| `PlantedLastStep.SetDespiteRetirementIsCaught` | Tries ten delays, the old one first | Right: the harm needs one narrow moment, and the same check must catch it |
| `DroppedPrimary.LosesItsShard…` | Shares a fixture | The same times and assertions |
| `Hubs.WhoseLeadersLoseTheirMessagesArePassedOver` (new) | Turns the stopwatch's limit off | The system misses that limit. It is declared, as `watch-behind-cut-leaders-is-late` |

## The simulator's checkers

| What | Verdict |
|---|---|
| The auditor expands views by `plain_rule` | Stricter: every old check runs on the expansion, and the product's table must agree. But an explicit `Failovers` record was now **passed over in silence**. **Restored:** it fails the run |
| It asks the product which shards are withheld | `check_released` keeps its own account, so that hides nothing. This review missed that the answer is stale within a late seal, which failed seed 124 of `forks` wrongly. The mended auditor still demands one exact value |
| The liveness checker | Stricter: a follower of records must be on time too. No excuse was added |
| Half of the large `shipped` seeds have fewer groups | An easier load, but the new default. The other half and the scripted tests keep the old one |
| Storms have a follower, so seeds take other courses | A seed that once showed a bug shows nothing now. Seed 1179 of `races` failed at 6f54c662, and passed at 6c5ca629 with no fix. It was mended in de995c5c, and `LaggingVoter.*` stages it |

## Transcripts

| Script | Change | Verdict |
|---|---|---|
| `drain`, `reshard`, `exits_together` | The same lines, sooner or in another order. No wait is longer | As strict |
| `full_disks` | Another process resumes, an epoch sooner | As strict |
| `undated_claim` | Servers 7 to 9 have restarted, and now keep their shards | Better |
| `daemons` | Shard 2 goes to server 3, and not to 0 | Either is allowed. But it no longer shows that a daemon which hung may hold shards again |
| `gossip`, `proposers`; the reporter | Prose; it spells a view's moves out | As strict |

## Unit tests and fuzzers

| Test | Verdict |
|---|---|
| `Succession`, `GossipTest`, `FailoverCacheTest`, `Excerpt`, `Codec.GetsSomeItems…`, `RingTest.GossipPassesOverADeadCell`, three of `MembershipTest`, route versions | They went with their code. `Rank`, `TurnTest`, `VectorTest`, `PageTest`, `Ledger` and `Hubs` hold the outcomes. A page that is garbled, other than by being cut short, is left to `node_fuzz` |
| `SealTest.AValueDecidedAtOnceStands…`, and the two tests that a dead primary's shards are spread | A rule has changed, as the changelog says: the first eligible of the drawn candidates takes a shard, and not the least loaded. So these no longer show balance, which now rests on the draw |
| `CandidateStore`, `Sets`, `Group`, `GoingHome`, `FailoverTest`, `OwnerTable`, `RingTest`, `WireVersion`, the largest state, the fuzzers' seeds | New interfaces, and the same cases |
| `Beat.FitsItsSlotAtItsLongest` | A skew of 100 years, in place of the least `Duration`. No clock is that wrong |
| `table_fuzz` | It compared two readers of history, and only one is left |

## Real pods

| Test | Change | Verdict |
|---|---|---|
| `test_restore.py`, `test_changes.py`, `test_3_for_ever.py` | A tag for each shard, since one value for all now packs to nearly nothing. 16 moves for 8 in the last | As strict. Checkpoints in one log were counted, before and now: 3 and 4 after 8 moves of 10,000 shards, 5 and 5 after 12, and 5 and 6 for `test_3_for_ever.py`'s moves |
| `rot_everywhere` | Asserts that the byte exists | Stricter |
| `test_archive.py` | Wide tags that compress | As strict: the same sizes are awaited, and every tag of a winning call is compared |
| `test_5_no_guess.py`, `test_foreign_daemon.py` | Waits for the log's file; shares a helper | As strict |
| The act `old_copies` | Pauses the processes while the copies start | The old act [was wrong](0.4.0-last-check.md), and the demand is the same. No act races a running leader against old copies now, so that race is never run under load |
| `test_old_copies.py` | Lets the leaders step down before the copies return | The old test was wrong in the same way. The demand is the same, and the race has tests of its own, one real and one simulated. At this review's request, the real one reads back through new processes |
| The promise check's C++ tables, `stuck_loops`, `table_never_goes_back` | Added | Stricter |

## The bench and the tools

| What | Verdict |
|---|---|
| `failover_ms` goes by the library's table | The clock is fair: it stops after a group's record has been folded, a late reader can only add time, and every state that is read is checked. But **it is another figure, and can be kinder.** It times one client, which may sit on a survivor. The old one timed the slowest of up to eight plain watches. With 5 million shards the two gave 474 to 583 ms and 595 to 672, while in `production` the table was 8 ms later. Compare with older releases and etcd by `failover_by_watch_ms`, which no target holds |
| `test_a_record_of_the_faults…` | The same comparison, under the old figure's new name |
| Servers' watches have 16 threads, and large lists are checked later | The same checks. The bench's own queue leaves `server_watch_settle_ms`, so some of any gain there is not the pod's |
| Tags are scattered; a run counts as not kept up if the checkers held it up; more kinds of unfinished failover | Stricter |
| `tools/targets` | Three more limits. A figure that is absent counts as missed |
| `tools/lint` | The client may use `ownership`, to fold records. No exemption was added |

## The last changes

Another separate review, which wrote none of them, read these. It did not run them. All are accepted.

| Commit | Change | Verdict |
|---|---|---|
| 713b0e9b | `tests/thousand` counts copies by groups, and runs two shapes | As strict. The old test took a group for each server, which is no longer the default. That shape still runs, with the same scenario and bound. The new one asks for three copies of each of its 250 groups |
| cc4c1705 | `LateProposer.HasItsTurnAfterAnOutage` shares its steps | Stricter: the same seed, times and assertion, and 19 more seeds |
| f13c8922 | `watch-behind-cut-leaders-is-late` | Only its opening words changed |
| ec197559 | A fix, with no change to a test | It has no test of its own. `Daemons.EvenIfNoTickFellInIt` showed the bug with about one seed in four, so it may miss its return |
| fd4e8882 | The auditor's `last_failover` looks a shard up in each epoch | The same result: the highest unsettled epoch in which that shard has a value in force |
| 0bd7ff0a | `test_closed_ports.py` waits until a server has no way to a leader | As strict. That is the test's premise, and a server that answers meanwhile breaks no promise. Each library must still decide everything in one call. But no test is sure to need the third server that this commit adds to a hedge |

## The pulse thread, which is not merged

Its branch was read at 10ef04fe. None of its tests was run by this review.

| What | Verdict |
|---|---|
| `mail.txt` came to expect mail under "no more mail is written" | **Refused.** The system was mended, and the transcript is as it was |
| Simulated pulses were always on time, and no storm stuck a loop | **Too kind, and mended:** half of the storms delay pulses as they do steps, and a quarter of the pauses stop only the loop |
| Simulated pulses cost no CPU and wait for no core | **Still kinder** in timed plans. None shows a crowded machine without real-time priority |
| `dark_cell.txt` | **Open.** A returning cell's groups are taken over twice, by the rescuer and then by a member. The records are the same, but the cause has not been traced |
| `undated_claim.txt` | **Open.** The verdict on three old runs is gone, for a reason that has not been traced. Their shards still get new tokens |
| `daemons.txt`, `drain.txt`, `exits_together.txt` | The same lines in another order |
| `Starved.ProcessesThatAreLate…` | **Weaker in one point.** Late processes had to ask a tenth less of their memories, by skipping beats, which loops no longer write. That promise is withdrawn. New demands: no ballot, no verdict, and at most 5% more with late pulses |
| `StaleMeasures.ASlowReadDoesNotSlowAProcessForGood` | The same faults. It counts retries, since the stretched clock is gone |
| Four of `ClockTest`; the two tests of a rescuer's warm-up | They went with their mechanisms. `PulserTest` and `FailureDetectorTest` hold the outcomes, and no verdict may come before the timeout |
| The liveness checker's `awaits_slow_verdict`; `DeadCellWithoutItsFirstMemories` | Stricter: an excuse is deleted, and the test is enabled unchanged |
| `test_a_process_needs_few_threads…` allows six for five; `Beat`, the fuzzers, and exits that a host announces | They follow the design |
