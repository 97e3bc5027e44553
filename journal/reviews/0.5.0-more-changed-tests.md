# A second reading of more tests that 0.5.0 changed

A model that wrote none of the changes read what changed in existing tests, checkers, oracles, bounds, seeds, transcripts and planted bugs from e258ea16 to 9977b0ae.
It built nothing, and ran only the rules of the audit and of the promise check on doctored records, at 2034697a. So it saw no other test pass, or fail without its fix.
[The earlier reading](0.5.0-changed-tests.md) ends at e258ea16.

## Not accepted

| Change | Why | In place of a fix? | State |
|---|---|---|---|
| `test_each_of_a_crowd_of_connections…` has 60 s for each epoch, not for all | A looser limit, set after it failed on a stalled machine | Yes | Undone in 7cf8c7a2 |
| `LivenessChecker` adds 21 beats for each group that moves, and `group-does-not-finish-its-move` is deleted | A looser limit, set to pass two seeds. Every other complaint got that time too, and no test took the script's place | Yes | Undone in 87e297b6. The script is back |
| The fabric's `Rig::call` posts a stale request again | It cannot tell a stalled machine from a fabric that holds a frame for a second | Yes | Undone in 9977b0ae |
| `crash-just-after-a-leap-decides-an-epoch-again` is deleted for `KeptWatermarks.*` | Those tests call the guard themselves, so they would pass if no leader did | No | Mended: `test_a_crash_just_after_a_leap_hides_no_epoch` stages it on a real pod. It tries the race once, with longer beats, where the script tried ten times |
| Promise check with `--serve`: a daemon's first run drops no copy | The load was changed after five rules broke. A first run may rightly drop at version 0 before any loss, and the rules should excuse just that. Now no record can show that exception going too far, though `Served.*` tests it | In place of mending the rules | [Mended](0.5.0-promise-check.md#first-runs): first runs drop copies, and only that exception is excused |

## Accepted

None of these stands in for a fix.

| Change | Verdict |
|---|---|
| Scripted recoveries give `--after-epoch 1`, not 0. The audit does so when asked | Wanted, since 0 is now refused there. That also answers for the clocks, which must still bound the loss. No assertion changed, and other tests keep 0, both taken and refused |
| `test_logs_that_are_cut_short_after_a_restore…` needs no recovery | Stricter. It had demanded a bug. The damage must still be named, and every value read back |
| `test_a_confirmation_is_held_to_the_last_preview`; `doctor` in `test_a_majority_that_forgets…` | Stricter. These are the earlier reader's two mendings |
| `test_a_confirmation_covers_no_group…`, `test_a_list_that_is_repeated_after_a_loss…`, `LostSegment.*` | Each keeps its case and gains one |
| Leaders among old copies must log `memory_went_back` | Stricter. One run of the promise check has broken that, and the rule was left alone |
| The audit dates an unheard failover by its verdict | The rule was wrong: a recovery rightly keeps such a failover. It needs a verdict on that primary, from a second before the last seal until the recovery, and at most two hops. Seven doctored records must still fail |
| Promise check: `progress` owes no primary where every live candidate is drained | Wanted. `drained_gain_nothing` has lost its two excuses, and forbids what is no longer demanded |
| Promise check: `drops_need_a_takeover` passes the operator's newest list | The rule was wrong. Only that very list is excused, and a doctored record with an older one fails |
| Promise check: `rival_drains`, `restart_moves_nothing`, `hand_overs_ask_first` | Stricter. The last is split in two rules that cover the same hand-overs |
| `EveryProcessForgets.*`, `EveryRunIsShort.*`, `NoMessageBetweenCells.*`, `test_nor_does_one_that_its_gateway_had_yet_to_read` | They were expected to fail, and now must pass, with the same assertions or more |
| `RestartingReconcilers…` looks after 3 and 9 s, not 6 and 12 | Stricter |
| `OldWait.ThatWasOver…` stages its wait through the log | As strict, and it asserts that the wait is there |
| `OneAtATime.*` looks for the newcomer every 1 µs, not 100 | As strict. The crash had sometimes come too late to stage the fault |
| `TurnTest.ClaimsThatDoNotLast…` became `HoldersThatDecideNothing…` | It follows the new rule, with exact waits and three lengths of a holder's life |
| `dark_cell.txt` has one takeover, not two | Stricter. No value differs |
| `SealHoldTest.*` is deleted | So is the wait that it tested, which made seals miss their epochs |
| `Pileup` excuses crash loops, stuck processes and a slow network | Only the new `standoffs` deal those. `pileups` draws the same faults, and has the same limits |
| The auditor reads a seal's early values; the wire's digest | They follow from format 4 and wire version 7. Those values get the checks of any other early value |
| The planted `kDrainByStaleStatus`, `kMapKeepsItsDead` and `kServeDropsUnseen` have another site, and `kOutOfSyncInOldTenure` has moved | Their tests and seeds are the same. The first now shows only that a drain's two guards are not both missing |
| The bench's faults pick added servers, and no removed ones | Stricter |
| The bench has no hand-overs where it drops candidates beside daemons | That pair could not run before |

## Deleted scripts

29 scripts left `tests/defects`. Each has an entry in [the journal](../bugs/README.md) that names a test which exists and is not expected to fail. These tests stage less than their scripts did:

| Script | Test | What differs |
|---|---|---|
| The six about slow replays and growing logs | `ReplayCost.*` | It replays the same kinds of record, and counts steps. The takeover and the old read of a real aged pod are only in `tests/aged/real-pod`, which `make test` does not run |
| `recovery-with-slow-clocks-decides-an-epoch-again` | `test_clocks_that_nobody_has_timed…` | No clock is set back. It demands the refusal whatever the clocks say |
| `old-replace-dismisses-a-healthy-server-and-fails`, `refusal-of-the-last-release-is-taken-back` | `test_a_caller_that_could_not_read_the_map…`, `test_what_the_last_release_refused…` | They use an old program's request or stored pod, and not the program |
| The three that replayed seeds | `BusyRescuer.AndItsSuccessor…`, `Judgements.SpareAServer…`, `CellThatGoesDark.*` | They stage the cause that was traced, with no seed |
| `volume-without-its-processes-misses-a-forced-set` | `test_an_operator_adds_no_copy…` | They demand the new refusal. The rest of the bug is open, as `forced-set-passes-a-primary-whose-process-has-just-hung` |
