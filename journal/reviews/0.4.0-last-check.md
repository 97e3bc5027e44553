# The last check of 0.4.0

A separate review, which wrote none of the system, read the changes that earlier reviews had themselves made to fault tests and checkers. The question was whether each is as strict as before.
The verdicts come from reading, unless they say otherwise.

| Test or checker | Verdict |
|---|---|
| `undated_claim.txt` | **Weaker, and tightened.** With the guard switched off in a debugger, every group still found a leader, and only its name differed. In 0.3.0 a cell had none. The script now starts the whole cell. Its transcript is that of 0.3.0 again, and without the guard groups 0-4 have no leader |
| `power_cut_and_a_bad_disk` | As strict. It vouches only where the documents ask for that, and is unchanged with `rollbacks = 1` |
| The recorder's `tenure resume`, for added shards and before a removal | It follows the documents, and excuses nothing. But the recorder never sees the wait or the refusal that it ends |
| A list as a cause, in `healthy_keep_shards` and `refusal_has_cause` | Sound. Only a list that leaves that very server out counts, and only while it may have been in force, or 2 s longer for a move |
| The recorder's keeping of watches | Sound. Such a watch excuses a `DEPOSED` only in a run that had asked before it could have been taken |
| `tests/outside/test_rules.py` | Stricter, by the refusal of a far epoch |
| The audit's `asked_for_at` | Wider, and rightly so. The shard must have moved, from a server whose failover in that group and epoch was told before the recovery |
| `DoesNotJudgeACallByTheTimeBeforeAPause` | The same pause and limit, on a clock that its rig has |
| `KeepAliveTest.EachInTurnShares…` | It follows a promise that was changed, and still has a life that must differ |
| `Recoverability::can_resume` | Stricter |
| The fixture of `test_newcomers.py` | Stricter: the replaced machine must stop with status 0 |
| `replace_in_place` | As strict. The map names the machine and no address, and the assertions are the same |
| `EarlyLeaver`, `Files.OfAnotherVersionAreAnError`, `test_recovery.py` | They only add |
| `DeposedLeader.*` | As strict. The same checker must catch the same planted bug, and pass without it. Random seeds no longer reach that bug |
| The list oracle and the roster oracle | Stricter |
| The liveness checker | Stricter by the roster. Its operator now also helps a shard that has had a primary since a loss, but only while it is in doubt and a server is leaving |
| The simulator's operator, in a pod without sets | As strict. The removal must still finish, and `RemovalHeldByAList.*` shows that it waits first |
| `LogOracle::kept_on_full_disks` | Wider, and rightly so. Where no write is synced, no reader can tell an unanswered write from an answered one. It still wants a majority under one ballot, and a test holds both cases |
| `begin` in `test_packages.py`, and the seed of `backup_fuzz.cc` | Only their set-up changed |
| `tools/lsan-suppressions.txt` | Narrow. Debian's library has no symbol for that function's threads, so the line matches only what the call itself allocates |
| `LostMap.ARestartMakesUpNoCheckpointThatHasRotted`, `LostSegment.*`, and the test of a restored pod's map | They only add, and no checker changed with them |
| `tenure resume` in `tests/stored` | As strict. It runs only where a server is leaving, in pods that were recovered, and that server must still go. It does not assert that the removal waited |
| The pause in `test_old_copies.py` | As strict: the same assertions, without the race of seed 851002 below. No test has a leader refill an old copy |
| `tools/test`, `tools/sanitize`, `tools/lint` | Every test that CMake listed for 0.3.0 is still listed, and each has a step. A choice of no tests is now an error under the sanitizers too. The step `build` can link the programs again while `pods` runs them, if their version has changed meanwhile, which failed three tests once. Lint gained types, and exempts nothing new. CI no longer runs `tests/upgrade`, which is gone, or the expected failures |

## The list of promises

[The list](../../tests/promise-check/promises.md) was compared with the README, the `.proto` and the changelog. It has all five promises of the README. These are its gaps:

- D7 says that only a non-candidate is refused. The `.proto` also refuses an epoch beyond the pod's first century.
- D83 lacks two refusals: of a removal or an unforced replacement while any shard is in doubt, and of an addition during another change.
- D46 says that shards which are added after a loss wait too. `withheld_after_a_loss` does not judge those, since it stops at the group's first `tenure resume`.
- D117 does not say that the servers of `init` wait for `tenure begin`, or that none may begin after a recovery.
- No row has `sets = false`, the refusal of a `ram_dir` on a disk, or that `only_check_from` changes nothing and `only_prepare` can be called off. The last two are played all the same.

## The promise check, at edd108c8

Each seed was new and ran once, with disk durability, on 32 cores beside CI, at a load of 15 to 200.
**No run gave an instance two values, or lost a decision beyond what a recovery showed.** Two runs had breaches, and both are traced.

| Seed | Servers | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|
| 851001 | 5 | Those that began within 300 s, with archives | 176,392 | 256 | **`progress`**, once |
| 851002 | 16 | With keepalive, TLS, going home and the default `rollbacks`. It stopped at `old_copies`, before history was read back | 92,592 | 354 | **`no_guess`, `recovery_keeps`** |
| 851004 | 16 | The same pod, and the acts that 851002 had not reached | 70,866 | 325 | All held |
| 851005 | 48 | Losses and changes, with the default `rollbacks`. Time ran out before `grow` | 62,668 | 337 | All held |

The block device, with two copies (seed 851003): 610 faults, 137,488 blocks written, 308,742 read, none wrong.

**Seed 851001** met [a known bug](../bugs/one-fast-clock-prolongs-a-recovery.md). One memory's clock was 30 s ahead, so the groups waited for 43 s after their recovery, and the check allows 30. They then went on, and everything read back.

**Seed 851002** is an error of the act. Every memory was put back from a copy that was 2 s old. One cell refused, as the act expects of all. The other, whose leader had run on, resumed, and the epochs that its copies lacked read back unchanged.
Its memories had returned over 50 ms. A leader refills the first old copy that it meets from its own log, before it sees that the majority is gone, so the next takeover finds every decision.
The logs do not show the refill, so it was staged on five real servers. With one memory back 0.3 s early the pod resumed, and new processes read the same values. With all back together it refused.
D118 now allows for this. The act `old_copies` still demands a refusal, and so can fail again in this way.
