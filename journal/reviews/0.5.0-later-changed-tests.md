# A second reading of the tests that 0.5.0 changed later

A model that wrote none of the changes read what changed in existing tests, checkers, oracles, bounds, seeds, transcripts, planted bugs and fixtures from d9f2a862 to cb96a915.
It built nothing and ran nothing. So it saw no test pass, or fail without its fix.
[The earlier reading](0.5.0-more-changed-tests.md) ends at 9977b0ae.

## Not accepted

| Change | Why | In place of a fix? | State |
|---|---|---|---|
| `meter.cc` counts some new tokens as `moves_home_called_off` | The old rule was wrong, but this one is too wide. If the server keeps another tenure, a shard away from home may get any number of new tokens, with no dead home, client's value or change of leader. Nothing bounds the new count. No target sets failback | No | [Narrowed since](../bugs/bench-excuses-needless-new-tokens.md) |
| `views_test.cc` has 600 random logs for four functions | That undoes d9f2a862. Functions 2 and 3 each have 64 logs with announced restarts, not 96 | No | It has 800 since |
| `serve_test.cc`: `ASealEndsTheTenure…` became `AShardGainsNoCopy…` | It is right for the new rule. But the protocol still says that a seal gives the shard anew without a release, and no scripted test demands that now | No | [Mended](0.5.0-last-changed-tests.md) |
| `new-copies-rest-on-a-drained-and-a-dead-server` is deleted | No test stages its list with a server whose storage daemon alone is dead. `RulingsTest.NoOperatorRests…` supplies the lives itself, and the wrong lives were the bug | No | [Mended](0.5.0-last-changed-tests.md) |
| `turn-after-a-gateway-stall-gets-eio` is deleted for `test_a_turn_that_comes_just_after_a_stall…` | The script demanded its one write. The test passes over I/O errors for 60 s, so one success is enough | No | It has since demanded its one write, and fails without its fix |
| `set_oracle.cc` takes `is_left` from a recovered checkpoint | A recovery may turn a primary's set into one that is new and gives way to a list, and the oracle believes it | No | [Mended](0.5.0-last-changed-tests.md) |
| `test_safe_defaults.py` asks `doctor` until it gives the command | It had to at once. It gives none between two processes' tries, and that gap was mended only in `tenure vouch`. Each try must exit with 1 | Yes, for `doctor` | [Mended](0.5.0-last-changed-tests.md) |

## Accepted

None of these stands in for a fix.

| Change | Verdict |
|---|---|
| `unknown_servers.txt` has a patience of 240 ms, and its faults come 45 ms sooner | Wanted, at [a cost](../bugs/old-copies-pass-before-another-cell-answers.md): by default that takeover now waits 250 ms, which is over an epoch. The cut heals at the same time, and the token must still last |
| `undated_claim.txt` has two leaders, not one | As strict. The same epochs and values come in the same time |
| `scripted_test.cc`: a cell that hears no other answers for the clocks | Wanted, since every process must now account for a loss. The refusals must still come without that reason |
| `recovery_test.cc`: `LossBesideAFastClock.*` | The old bound holds where a process is silent or has restarted, and the other case gains one. A call has 2 s, not 0.5, since it now waits for the silent |
| `pod.cc`, `disasters.cc`, `fault_injector.cc`, `liveness_checker.cc`, `seeds_test.cc` and `outside/recovery.py` try default recoveries | Stricter. Scripted tests got that operator too, one failed, and they have their old one again. By its author's account it had counted two answers for one recovery, as a repeated confirmation rightly gets |
| `roster_oracle.cc` at a growth; `set_oracle.cc` at a list's version; `assigner_test.cc`; `planted_test.cc` | Stricter. With the row above, these are the four mendings of [the first reading](0.5.0-changed-tests.md) |
| `auditor_tenures.cc`, `list_oracle.cc` and `roster_oracle.cc` follow what a replacement leaves | Wanted. A version that rises alone must keep its servers, but the oracle asks for no cause |
| `plain_rule.cc`, `announced_restart_test.cc` | They follow function 4. Function 3 keeps its assertion |
| `last_copies_test.cc`, `sparing_test.cc` and `rulings_test.cc` expect `CONFLICT` after a replacement | Wanted. The blank machine must still stay out |
| `meter.cc` dates a move home by its arrival, or by the home's last life | The rule was wrong. The home must still have lived for the whole wait by then |
| Promise check: first runs drop copies (`serving.py`, `nemeses.py`, `clients.py`, `serve_rules.py`, `rules.py`, `self-test`) | Stricter than a load without them. Each excuse needs all of the guide's conditions, and nine more doctored records must fail |
| `test_serve.py`: a daemon releases the shard that gains a copy, and a rebalanced shard has its copies first | Wanted, since an addition now waits for the release. The request that the second sees can now come only from the rebalance |
| `kept_watermarks_test.cc`: unread news carries its watermark | As strict. It would otherwise no longer reach the guard |
| `test_attached_clients_take_turns` | It was weakened for a rule on successors. That rule is undone, its own test went with it, and this one is as it was |
| `folded_table_test.cc` tells once of a lost shard; `test_glance.py` has no count in its banner | They had demanded bugs |
| `path_survey_test.cc` allows 15 or 16 paths | As strict. The least is the same |
| `candidate_store_test.cc`, `wire_version_test.cc`, `reporter.cc` | They follow from a fourth source and from claims. The first now tries source 16, which is not the least bad one |
| `tools/targets` holds plain watches to each target for failover | Stricter |
| `restore_test.cc`, `test_runs.py`, `replay_cost_test.cc`, `largest_state_test.cc` | Each keeps its case and gains one |
| `tests/block/conftest.py`; `Playbook` in `test_beginning.py` | The same settings and steps |
| `test_without_processes.py`: `await_interim` asks which daemon serves | As strict. An interim primary need no longer be first in its set |

These are older, and no earlier reading named their files.

| Change | Verdict |
|---|---|
| d9f2a862: `test_python.py`, `views_test.cc` | As strict as they first were. One call must be told the refusal |
| `rules.py` and `serve_rules.py`, from e258ea16 | Stricter, with five more rules. The one new excuse is for the operator's newest list. `releases_end_the_wait` fails only if most shards are late |
| `liveness_checker.cc` | A longer deadline came and went, so d9f2a862 has the file of e258ea16 |
| `CMakePresets.json`, `seeds_test.cc`, `timing.h`, `writable.h`, `shard_rules.py` | None changed from e258ea16 to d9f2a862. Between 54c72496 and e258ea16 the first two only gained a test and five seeds |

## Deleted scripts

11 scripts left `tests/defects`. Two are above. Each of the others has a test that is not expected to fail:

| Script | Test | What differs |
|---|---|---|
| `crash-loop-keeps-others-out…`, `deaf-server-is-condemned…` | `LeaderAmongLateMemories.*`, `DeafServers.*` | They stage the cause that was traced. No test demands that seeds 48 and 220 of `standoffs` pass |
| `forced-set-passes-a-primary…` | `AddedCopy.*` | The simulator, with no block device. It forbids the set itself, which is stricter |
| `interim-primaries-share-a-token` | `test_interim_primaries_share_no_token…` | Stricter |
| `one-fast-clock-prolongs-a-recovery` | `LossBesideAFastClock.*` | The simulator, with 15 s and not 30. The fast clock is a member's |
| `recovery-misses-the-epochs…` | `test_the_epochs_of_a_rescuer…` | Only the leap, and no clocks that are behind. It demands the refusal |
| `repeated-change-adds-a-blank-machine` | `test_a_change_that_is_repeated…`, `ReplacedServer.*` | On the real pod an operator asks. A primary does so only in the simulator |
| `replace-makes-resume-and-lists-refuse…` | `test_storage_that_keeps_no_sets…` | A recovery, and not a restore |
| `standby-begun-without-a-groups-majority…` | `test_a_restored_pod_begins_only…` | It demands the refusal, and has no second restore |

## Promises that became narrower

No row of `tests/promises.md` has narrower words. Three are no longer marked broken. Those on dead cells, the block device's writes and an operator's changes of sets name new bugs.

| Where | What is narrower |
|---|---|
| `pod-map.md`, `tenure.proto` | A bare `Change` must name `made_on_map`, unless it comes straight from gRPC's core library |
| `data-path.md`, `tenure.proto` | An interim primary must claim its shard first, with a `life`. Its process must be dead, and a group has at most 16,384. The last primary is not told of a deletion |
| `shards.md`, `protocol.md` | An added copy waits for the release, so a daemon can hold it up. "No write is acknowledged without the added servers" is now said only of changes that keep some servers, and excepts daemons without `Serve`. That is an open bug |
| `shards.md`, `tenure.proto` | A list adds no copy to a shard that has lost its primary. No forced set has only drained and dead servers. The first addition of a replaced server is a `CONFLICT` |
| `shards.md` | A creation that is repeated for long needs `not_before` from its first try |
| `recovery.md` | A recovery needs `--after-epoch` while any process of the pod is down, not only of the cell. A restore counts once it is told to begin, though it has decided nothing |
| `known-issues.md` | An epoch can also be decided twice after a false `--map-is-newest`, an old or hung `process_dir` with clocks that went back, a restore's false epoch, or a year of the original's running on |
| `known-issues.md` | One fast clock still prolongs a recovery if a process is down or has restarted. That was a bug and is now a limit. The row on a minority of clocks does not name it |
| `failover.md` | While a pod of over 8 cells seems congested, verdicts take up to four times as long. An unasked message undoes no verdict. A due seal is no longer said to wait for a large failover |
| `maintenance.md` | A dead memory may keep its place while the spares are drained |
| `deploy.md` | In a pod from 0.3.0 or earlier, `rollbacks = 1` needs `rollbacks_is_chosen` |
| `tenure.proto` | `is_new` also holds after a replacement |
| `README.md` | Newly listed bugs: two in which a dark cell keeps its shards, leaders that freeze often, and a removal that waits for lists on very slow disks. A dead client's held write was a limit, and is now a bug |

## Later changes

Another model accepted the audit's load without [twin requests](../bugs/audit-takes-a-twin-request-for-a-late-one.md), though it would rather mend the rule, and the 800 logs of `views_test.cc`.
Nobody else has read one change: `LostList` now says in its recovery that the clocks were never ahead. Its assertions and its planted bug are the same.

## New tests that may fail by chance

| Test | When |
|---|---|
| `test_nor_if_the_processes_stall…` | Every process stands still for 7 of its 20 s, and the command must name the memory in the rest |
| `test_an_old_hole_and_a_memory_that_is_down…` | A backup takes over 10 s on a crowded machine |
| `test_a_restored_pod_begins_only…` | One of three servers is slow to start. Its single `begin` has 5 s, and must give one reason |
| `test_a_rebalance_waits_for_a_daemon…` | The test stalls from the request until the deadline, since Python's library then drops the request |
| `test_a_change_that_is_repeated…`, `test_interim_primaries_share_no_token…` | A leader changes. Most of their calls are made once, and must get an exact verdict |

The older `test_an_interim_primary_follows_an_operators_set` is reported to have hung once, before its operator's change. The cause was not traced, so it may be a bug.
