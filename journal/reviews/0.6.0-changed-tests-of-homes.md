# The tests and rules that changed with homes, after cf20fb78

A model that wrote none of these changes read each diff of an existing test or checker, through ff274f59. Tests that were only added are left out.
It built nothing, ran no test and planted no bug.

## Looser without a good reason

| Test or rule | What it lets pass | Repair |
|---|---|---|
| ASan in `make test` | It runs no seed of the new kinds `homes` and `replicas`. `HomesSeeds.AllPass` counts among the sweeps, and the preset does not match `replica-seeds` | Add both to the kinds in `tests/sim/CMakeLists.txt` |
| `SetOracle::decided_for_operator` | Like the product, it takes a forced set of one server outside the set for a reset. So it accepts a shrink that becomes a reset to a stale copy | Accept a reset only where the request asked for one |

## Looser, for a good reason

| Test or rule | What it now lets pass | Why that is right |
|---|---|---|
| ASan in `make test` (3b8e28ee) | The sweeps, the longest scripts, and each parameter from its third value on no longer run under it | Every case still runs in the optimised build, and under ASan in `make test-all`. The price is that CI misses a memory error which only those cases reach |
| `StoredMeaning` (65361738) | The digest leaves out the marks of overruled tenures | Values, tenures, sets and history are all still in it, each old kind of record keeps its number, and homes did not change it. That commit touches only the test. The digest was not computed again for this review. A pod of 0.5.0 that stopped between an addition and the next tenure now loses its mark, and no test stages that. Its primary had released the shard by then |
| `AddedCopy*`, and the tests of additions in `serve_test.cc`, `one_set_test.cc`, `test_added_copies.py`, `test_late_copies.py` and `test_serve.py`. `check_forced`, `AdditionKeepsTenure` | Nothing tests the wait for a release before an operator's addition | An operator can add no copy now. The same scenes demand a refusal, and the oracle fails any addition. `OperatorAddsCopy` and `ResetKeepsTenure` are planted in place of the old bug |
| The tests of full sizes and dropped servers | They are deleted | A set is short by its homes, which `TheSetIsShortOfItsHomes` and the stored pods check |
| The refusals of lists in `rulings_test.cc`, `test_going_home.py`, `test_many_lists.py` and `test_runbook.py`. `lists_reach_daemons` | A list for a shard that has a set is decided | It changes only the homes, and the set must stay as it was. A late list that names a blank machine is still refused |
| The auditor's rule for hand-overs | A resigned shard moves without a release | The oracle demands that its primary resigned in that very tenure. It does not follow withdrawals, since a try that is under way may still move the shard |
| The auditor's rule for failovers, and `AnswerChecker::check_origin` | A reset moves a shard between seals, or to nobody. Any server is valid for a shard that was given no homes | A reset ends the tenure at once. The auditor still holds each value against the set in the log |
| `SetOracle::decided` | An interim primary's set is judged by its version alone | Only the new kind `replicas` has such requests. No oracle follows their claims |
| The replica oracle's excuse for an erasure | A shard may lose writes if a disk went bad while a left-over copy was being erased, and no keeper or member has them | No protocol can call back an erasure that is under way. The excuse is wider than it need be: it counts from the copy's first lookup since its last stamp, and not from the one that ordered the erasure |
| The replica run's check of progress, as proposed after seed 1311 | A shard must serve if a member lives, and no longer if a home does | A dead last member may have acknowledged writes alone, so the shard must wait. But the pod's own view left it so, beside two good copies, and that delay belongs among the known issues |
| The counts of unserved tenures, after seeds 67 and 245 of `excusals` | They are compared only while every group is on time | A new process cannot hear of tenures in a group that decides nothing, and that stall has its own alert. The check is new. It bounds `not_taken_over` only from above, and scripts test the exact count |
| The tests of drains that set `min_copies = 1` | They no longer run with the default | Their shards have two copies, of which a drain now leaves both. A new test has the default |
| `test_so_does_one_bad_disk_and_doctor_gives_the_command` (1bb0584f) | The advice may change between runs | Each must still be a vouch for a majority of sound disks. Only the first is followed |
| `test_a_drain_does_not_succeed_while_its_server_leads` (1bb0584f) | A drain may succeed if each group has a new ballot | The test then undrains, and passes only once it has seen the refusal |
| The dashboard's test (1bb0584f) | It waits for three figures that it had read once | A figure that stays wrong still fails. One that flickers does not |

## As strict as before, or stricter

| Test or rule | Change |
|---|---|
| `complain_of_strays` | It goes by the oracle's own homes, and no longer asks the product whom a set has dropped. It excuses a home that has resigned, as the rules do, and a second rule forbids that move |
| The judging of a cell by its first in rank, and the commits beside it | No existing test changed. They only add tests |
| The daemon's grace (9883b3bc) and giving way (efc7ea7b) | No existing test or limit changed. The promise did, and the changelog says so: on a late machine a hung daemon is missed up to three timeouts later. The auditor now also compares each checkpoint with its own fold |
| `test_opening.py`, `sets_test.cc`, `largest_state_test.cc` | They also check homes, and refuse more |
| `scripts/runs.txt` (d72bc84b) | Two lines of different watches change places. Each watch hears the same in the same order |
| `test_power_cuts.py` (9c7ff772) | It replaces a script that put back labels which had been synced, as no power cut does. It stages each cut from the recorded syncs, and demands both the new value and the refused write, where the script took either. It tears only the first sync that fits |
| `added-copy-outlasts-its-command-on-slow-disks`, and the planted `LateListWins` | `HomesOnSlowDisks` replaces the script, with the limit of the earlier simulated test. The oracle of homes now catches the planted bug |
| The bench's stand-ins | They refill to the homes in their events, which are the drawn ones that they used before |
| The wire version, words of refusals, `tools/lint` and `tools/test` | Mechanical |
