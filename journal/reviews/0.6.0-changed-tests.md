# The tests and rules that changed between 0880c872 and f5772b37

A model that wrote none of these changes read each diff of an existing test or checker. Tests that were only added are left out.
It read the diffs, and did not plant bugs to see what each version catches.

## Looser without a good reason, and repaired

| Test | What had changed | Repair |
|---|---|---|
| The new test of `TenureNeedlessFailovers` | It had demanded the alert at the fourth stall, had failed, and then allowed 14 | The first version was right, since the runbook promises four. [The count was wrong](../bugs/stalls-with-different-judges-raise-no-alert.md), and is mended. The test demands the alert at four stalls and none at three |

## Looser, because a promise changed

| Test or rule | What it now lets pass | Why that is right |
|---|---|---|
| `test_and_to_a_reader_that_never_pauses`, deleted | A dead client's write may land after another client has read | That promise is withdrawn, and the changelog says so. With a preempt it holds, and is tested |
| `test_a_killed_clients_waiting_write_gives_way_to_its_successor`, `test_a_dead_clients_late_try_is_not_written_under_its_successor`, `test_a_killed_clients_write_does_not_pass_a_successor_at_a_silent_home`, and the two tests of a successor that is not shut out | The successor preempts first | The same promise. After the preempt they are as strict as before |
| `test_queued_writes_of_a_silent_client_do_not_replace_its_successors` | Without a preempt the successor may have to reopen at the same gateway too | The same. Its data is still checked, and the new case with a preempt allows no error |
| The tests of turns, of a failover during a turn, and of taking a volume back | A client opens the volume at its turn | A documented break. They now also demand that a standby's write fails |
| `tests/outside/volumes.py` | One I/O error for each earlier write that had no answer, until a write succeeds | The manual allows exactly that. It does not check that the earlier write really landed, which `writer_rules.py` does not either. Reads still get no error |
| The auditor's `outlives_eviction` | A value that was decided at once may name a server for one epoch after a forced replacement has evicted it | Such a value is final. The excuse needs a group that had not consented, and a new rule fails if the blank machine's daemon hears of it. A plain `Read` does show that value |
| `RosterOracle::evict` | A list may follow an eviction | The table has always allowed it, so the oracle was wrong |
| The simulator's operator | It undrains a server whenever drains may hold a removal up | The proof before a disk goes makes such a removal wait. The condition counts a cell's servers and not a group's members, so it undrains somewhat more often than it must |
| `complain_of_strays` | A shard need not move while its set has dropped its first drawn server | The pod no longer sends it to a stand-in. The checker asks the product's own fold whom the set has dropped, so it would share an error there |
| `test_a_takeover_that_loses_its_answer_beside_a_blank_disk_goes_on` | The operator first says that the blank disk is lost | To go on without that word could serve a snapshot, which a new test shows |
| The auditor's rules for views | A view may move no shard if it shrinks a set, and a hole in the log hides what an excusal changed | Views now do that. Each excusal is checked against a plain rule of the simulator's own |
| `tools/targets.toml` | `production-writable` and `dense-writable` allow 100 ms, not 80 and 81. `thousand-watched` allows its timeout and 120 ms | These are the targets that were set for this release, and the old ones were missed by far. They now also demand that no shard's clock was cut short |

## As strict as before

| Test | Change |
|---|---|
| `test_a_drop_that_the_pod_refuses_is_reported` | It takes every shard over, and still demands exactly one `SKIPPED` with its reason. It no longer shows in passing that a first run needs no takeover, which was not its subject |
| `test_a_write_from_before_a_reboot_is_not_taken_for_a_rivals`, `test_a_turn_that_comes_just_after_a_stall_of_its_gateway_is_taken`, `test_a_gateway_says_that_its_daemons_are_too_old` | They tested the extended attribute, the stall watcher and the tickets, which are gone. Each has a successor that stages the same event |
| `test_copies_in_doubt_wait_for_a_blank_home_that_the_set_lacks` | It waits for a slow copy before its fault. The dead copy must still have left at once |
| `test_opening.py` | Shard 5's new list is demanded only of epochs after it was set. The other lists are demanded of all, as before |
| `test_late_changes.py`, `LateChanges.*`, `LocalPod.call`, and the promise check's changes | Each change names its map. Every late try still carries the old version, so it reaches the rule and is not merely refused as malformed |
| The promise check's reader of `tenure watch` | It skips the new line `{"error":`, as it skipped `{"grpc_code":`, and keeps the complaint before it |
| `test_archive.py`, `map_replicas.txt`, `test_commands.py`, `test_glance.py` | New words of refusals, and `context use` |
| `PageOfTenures.*`, the tests of `Tenures`, `RefusesBytesThatAreNoStore` | They follow the new columns and the new flag of a source |
| The harnesses' waits, the frames of `rig.py`, `FORMAT`, the wire version | Mechanical |
| The seven deleted scripts of `tests/defects` | Each bug's journal entry names the test that took its place |

## Stricter

| Test or rule | Change |
|---|---|
| `test_a_rebalance_waits_for_a_daemon_that_is_slow_to_release` | The two old cases are unchanged, and one in which the leader dies is new. `test_a_rebalance_ends_though_a_client_keeps_moving_shards` is unchanged |
| `alerts_test.yml` | `TenureSetsShort` must now fire while a memory is kept. The other cases keep their values and times under new names of series |
| `ChangesTest` | Several cases that were allowed are refused. `NoMemberIsDrainedUnlessAWholeOneStays` gave way to a test of all 3,125 states |
| `Orphan.HasNoInterimPrimaryThatIsDrainedAndNoneInDoubt` | Its last line allowed what is now refused, and moved to a test of that refusal |
| `SetChanger::check_verdict` | `DECIDED` needs a record that a request made |
| `test_a_read_that_was_held_up_does_not_give_a_client_its_turn_back` | It allowed either value after a long pause, and now only one |
| `test_an_old_copy_of_the_operators_folder_begins_nobody_beside_a_survivor`, `test_a_caller_that_could_not_read_the_map_replaces_nobody` | Each has one more check |

The bench's new measure of stalls and the phases of `tools/test` were read only for checks that had gone. None was found.
