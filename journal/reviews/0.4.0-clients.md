# A second reading of the tests that the clients' fixes changed

A separate review read each fault test and checker that f2ec0924, f9d4196b, 38cb884e, 8ba99331, a770b4a3 and 3aa4b99c had changed, and asked whether it is as strict as before.
Its attempts on the fixes themselves are in their entries.

| Test or checker | Verdict | Done |
|---|---|---|
| Promise check, `deposed_has_cause` | Weaker. One run that was never served excused every later `DEPOSED` at its server | Such a run excuses only runs that first asked before its own watch could have been taken. A doctored record holds that |
| Promise check, the excuse for `DATA_LOSS` in `answered` | Any earlier death of the process sufficed. But it never applied, since that rule judges no call with so short a deadline. So no rule judged that error | Deleted. The new rule `runs_are_remembered` judges it |
| Promise check, far epochs in `answered` | As strict. It excuses just the proposals that were to be refused before | |
| Promise check, `refusal_has_cause` | Stricter, but a far proposal for a server that is no candidate could still be refused | That is a breach now, unless clocks are wrong at the time |
| Promise check, the recorder | It left out a run's watch whose process died before any news. The `DEPOSED` that this run had caused then counted as a breach, with seed 340739 | It keeps every watch that has a life |
| `tests/outside`, `refusals_have_cause` | Not updated. It allowed any refusal over 32 ticks away | No candidate may be refused, at any distance |
| `tests/outside`, changes of sets | They now go only to the primary's own process, as they must. Old tokens are still sent. An audit decided 518 sets | |
| The bench's changes of sets | As strict. Runs begin before anything is measured, and every shard must still be `DECIDED` | |
| The simulator's set changer | Stricter. A replaced run must be `DEPOSED`, and calls that name no run are judged as before. It does not judge a run that is told to begin again | `runs_are_remembered` does, on real pods |
| `tests/sim/refusals_test.cc` | As strict. Each case that used a far epoch uses a server that is no candidate. The case of a refusal that outlives a recovery became a check that the recovery writes its epoch off | |
| `LateSeal.LeavesARefusalItsTurnBesideAStreamOfSets` | As strict. It fails when refusals lose their turn after a seal | |
| `UnknownServers.*` | Both cases fail with the fix undone | |
| `ProcessDriverTest.DoesNotJudgeACallByTheTimeBeforeAPause` | Wrong. It failed with the guard and without, since it read the time of hosts that have no clocks | It reads the Node's uptime. It passed five times of five, and failed five of five without the guard |
| `test_one_volume.py` | As strict. The forced change leaves the same set and version | |
| The deleted script about a lost refusal | Its fault is staged in `Outsider.AFarProposalIsNotRefusedSinceItCanWinAfterARecovery` | |
| The deleted script about the coming epoch | Weaker. Only mocked statuses took its place | `tests/clients/test_coming_epoch.py` stages it on a real pod, and failed three times of three without the wait |
| `LateChanges.*` | Unchanged, but real servers no longer used the check that most of them test | [They do again](../bugs/late-change-that-names-no-map.md) |

The review itself replaced two tests' expectations. `KeepAliveTest.OnlyTheFirstAfterAnExclusiveTableSharesItsLife` now expects each `KeepAlive` in turn to share an open table's life.
And the honest record of `tests/outside/test_rules.py` has its far proposal `UNAVAILABLE`, so "a refused proposal wins" brings its own refusal.
