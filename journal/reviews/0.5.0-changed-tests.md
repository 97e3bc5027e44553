# A second reading of the tests that 0.5.0 changed

A model that wrote none of the changes read what changed in existing tests, checkers, oracles, transcripts and fixtures from 54c72496 to d386668c.
It built nothing, and ran only the promise check's rules on doctored records. No test file or recorded seed was deleted, and no scenario changed.

## Not accepted

| Change | Why | State |
|---|---|---|
| Promise check: `asked_by_lists` | It also fed `refusal_has_cause`, so any past list excused a refusal. A doctored record that the old rules caught passed | Mended in a3e7c280. The self-test has that record |
| `DroppedPrimary.IsRemovedOnlyAfter…` | It is right for the new rule, but no server is removed by its late seal any more. So it no longer tests the fix of [its bug](../bugs/late-seal-keeps-a-removed-server.md), which a log of 0.4.0 can still need | Mended: `AssignerTest.ALateSealPassesOverNoEpochOfARemovedPrimary` stages such a log. It fails if either half of the fix is taken out, which `DroppedPrimary.*` does not |
| The planted `WaitingTenureGoesOn` and `ForgetEndedTenures` search clocks, not races | The workload was changed after races stopped catching them, and the cause is unproved. The guards are still tested, but races may have lost a state | Mended: both are searched among races again, and still among clocks. Seed 1088 catches them, so races reach that state. Why they once missed it was not traced |
| The simulator and the audit always answer for the clocks in a recovery | That also skips the new asking of the processes, so no random seed tries a default recovery. No assertion is weaker | Mended: half of the seeds, and the audit, give a word only when a refusal asks for it. 3,000 seeds had 209 default recoveries. A planted default that waits for ever fails seed 10 of `forks` |
| The set oracle after a recovery; the roster oracle at a growth | They take a list's version, and `is_beyond_doubt`, from the code that they check | Mended: a list must resume in a version that the log gave it, and a growth may be beyond doubt only after an operator's word. `OraclesAfterALoss.*` has doctored records. A growth that is in doubt for no reason still passes |

Another model made the last four mendings, and nobody else has read them.

## Accepted

| Change | Verdict |
|---|---|
| `tools/test`, `tools/sanitize`, presets | Every test still runs, and one more under the sanitizers. Tests that go by a clock no longer meet the chance load of builds and sweeps |
| Drained servers gain nothing: auditor, liveness, read-back, assigner, plain rule | Wanted. What is no longer demanded is now forbidden. Rule 1 keeps its digest, and about half of the random histories |
| Lists raise versions; announced restarts keep tags | Wanted. The checks now ask for the new tenure itself |
| A first run drops copies without a takeover | Wanted. Only at version 0 and before any loss. The old assertions are made of a second run |
| Evictions from lists, draws and sets in doubt; substitutes at a birth | Wanted. Each needs a replaced or leaving server, and a blank machine left in a set now fails |
| The simulator waits for a value that holds a removal up, and undrains a server | Wanted. The wait is bounded, and the full check follows. It undrains only if no server is in service |
| Stricter drains, removals and replacements; `--force` while archives are away | Wanted. Each asserts the new refusal |
| `--after-epoch` in scripted recoveries and restores; `onlooker` | Wanted. The faults and assertions are the same |
| The audit takes no value decided at once for a sign of a seal | The rule was wrong: such an answer needs no seal, and did not before. Every other sign stays |
| `candidates.txt`: a refusal comes at the tick | Wanted, so that it is final. No value differs |
| Block device: the operator's word for an erased member | Wanted, at a cost in availability. Only for a disk that the test erased, once every member has restarted. No check of data changed |
| `test_tries_do_not_pile_up…`; the reason in `test_a_majority_that_forgets…` | Both raced with themselves. The same outcome is still demanded |
| The unclean stop's reserve cannot come back | As strict. The fault is now certain |
| A denial stalls a watch; a deleted shard has no owner; a process keeps its watermarks; old lists stay in the map | Wanted, and each is asserted |
| A list's record has 13 bytes, not 12; a checkpoint may end after its rows; the wire's digest | They follow from format 4 and wire version 7 |
| Hand-overs count one request to release in each epoch | Wanted: a request may now come by several ways |

## 7ca22a1d and e258ea16

Another model, which wrote neither commit, read these two.

| Change | As strict? | Why |
|---|---|---|
| The archive's tests have one minute for all their history | Yes | That is the old limit again |
| `test_a_greater_loss_can_be_confirmed…` wipes all three memories | Yes | No assertion changed, and the loss is now certain |
| `test_a_confirmation_is_held_to_the_last_preview` takes a success that keeps all that was shown | **No** | It allows no wrong outcome. But a run with a chance refill passed without meeting the refusal that the test is for. The old assertions are back, and the test wipes the refilled memories, as its neighbour does |
| `test_a_majority_that_forgets…` waits for `doctor`'s advice | **Not quite** | The wait is right, since Status may lag. But `doctor` could call the stopped pod well meanwhile, which the old line caught. Each try must now exit with 1 |

The reader made those two mendings, and nobody else has read them.
