# The last changed tests of 0.5.0

A model that wrote none of them read the changes of b1f24096, 4033fa04, 9d9b309d, 2662e701 and aebfc9fb. It found each old test wrong, too lax or obsolete, and most new ones as strict. Four were not:

| Change | What it lost | Since |
|---|---|---|
| `shard_oracle.cc` | It forgot at a loss that a shard had been held, and takes any `lost_through` but 0 | The first is mended |
| `runs_test.cc` | It excused any shard that left | Only a client's move is excused |
| `test_safe_defaults.py` | The exit code of `doctor` | Restored |
| `promise-check/changes.py` | With `--serve`, daemons change no sets during `relist` | Stands. The rule on drops would have to know of `taken_over` |

In races seed 2768 a verdict took eleven timeouts. That is within the checker's bound, and is not traced.

## Another reading, of the whole range

This is a model's reading of the changed tests at 9c6e5a9d, from 6b0a3bfc, and of `LostList`. It wrote none of them. It ran only the promise check's self-test and one doctored record, so its mendings are untried.

| Change | Verdict | Mending |
|---|---|---|
| `asked_by_voiding` | **Looser.** It excuses versions from after the replacement. A doctored record that was caught now passes | Excuse only earlier versions |
| `relist` with `Serve` | **Looser.** No primary changes a set meanwhile | Keep that load |
| `relist` without `Serve`; two tests in `test_opening.py`; `LostList`; `test_a_killed_clients_write…` | **Looser.** Each avoids a new refusal without asserting it | Assert it, then follow its advice |
| `Runs.AWatchThatWasAway…` | **Looser.** Any shard may leave | Excuse only clients' moves |
| Shard oracle | **Looser.** After a recovery, a shard that was held before it may be overwritten | Keep `was_held`, and demand that group's loss |
| `test_so_does_one_bad_disk…` | Stricter on advice, **looser** on the exit code | Demand 1 again |
| Meter; set oracle; `CellBehindACut`; `DarkCellAmongLateMemories`; history reader; the turn after a stall; lint | Stricter | |
| Recoveries in `test_power_cut.py`, `test_beginning.py` and `test_recovery_words.py`; `test_attached_clients_take_turns` | As strict or stricter. Refusals are asserted | |
| `KeptWatermarks`; `test_serve.py`; `serving.py`; the turn during a failover; the wire's digest; changed signatures | As strict. They follow new rules | |
| `last_copy_stays`; the watch's parser; `real-pod`; `test_interim_primaries_share_no_token…` | As strict. The last repeats only calls without a verdict | |
| Liveness checker | As strict. A dead primary gets the others' bound. Why seed 2768 took eleven timeouts is untraced | |
| Four deleted defect scripts; `group-does-not-finish-its-move` | As strict. Tests stage each | |

### The earlier refusals

All six of [the earlier reading](0.5.0-later-changed-tests.md) are mended: the meter, the seal, the drained and the dead server, the turn after a stall, the set oracle, and `doctor`'s advice. The last lost its exit code, as above.

### Weaker promises

CHANGELOG.md has the upgrade step for these:

- Recoveries need `--after-epoch` in more cases.
- No operator adds a copy under a daemon that has stopped or lacks `Serve`. A daemon must also report its takeover.
- No tenure on `Serve` adds a server that was replaced after it began.
- A try that adds a replaced server raises the version.
- A block client cannot write after a successor, and a standby must attach after the first write.

It has none for these:

- Daemons without processes must be stopped before a shard in doubt gains a copy.
- A gateway holds two connections for each writer.

Six more rows of `tests/promises.md` say Broken: stuck loops, block availability, request ids, any server's answers, removals, and takeovers. Three open bugs can lose writes, where two could.

### New tests

None asserts nothing. These depend on speed or chance:

- The turn after a stall needs its gateway to wake within 30 ms, once in a minute.
- Three new tests in `test_without_processes.py` try until one round succeeds, so an occasional fault can pass.
- The tests of held writes and of taking a volume back go by fixed sleeps.
- `doctor`'s 40 runs passed once without their fix.
- `test_late_copies.py` demands exact verdicts of single calls, so a change of leader can fail them.
- The defect scripts on slow disks and `interim-slow-after-heal` judge by the clock.

### Since that reading

Besides the three repairs above, `asked_by_voiding` no longer excuses a version that a caller made after the replacement, and the changelog has both steps. The other looser tests stand. Nobody has read the repairs.
