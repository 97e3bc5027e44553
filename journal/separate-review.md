# Reading the checks that were changed

When a check fails, either it or the system is wrong, and the author of both is a poor judge of which. So a separate review went through the fault tests that
had been changed. [The results of the last check](reviews/0.2.0-last-check.md) are in the documents. Most changes were sound. These were not.

| The change | What was wrong with it | Now |
|---|---|---|
| The simulator waited another `replace_after_ms` for a dead memory to be replaced | The check had been right. With a new leader every half second, real daemons had not replaced it after 45 s of a 2 s wait | The process counts the silence, and the old check is back. 1,500 lasting seeds pass |
| A new scene for the test that two leaders become one | Counted, there was only ever one | The cell's memory links are split, and two are asserted |
| Late processes could ask 15% more of their memories | They ask 2.5% more at worst | 5%, at three latenesses |
| A flood of 4,000 calls went 20 at a time | Nothing sent them at once any more | Both |
| A lone survivor of a large pod got more time | So did every other incident of that run | Only its own. It is still an allowance, and is listed as not promised |
| A move was excused while its group waited for a disk | Nothing then showed that it ever finishes | The simulated operator ends the wait |

Two guards had no check at all. The audit demanded a `Failover` only under a flag that no test gave. And the rule that a takeover asks each memory once
was argued in a comment, but neither tested nor modelled.

One more change was read later. A test of the memory host's random traffic failed under Clang, which drew two arguments in another order than GCC, and it was given
GCC's order. No assertion was touched, and every answer was right in either order. But what had failed was "some write was torn": GCC's traffic tears 3, Clang's none, and 6 of 40 other
seeds none. So the test had passed by luck. It now runs a second time with longer writes, of which each of 30 seeds tore 7 or more.

## A second reading

The checks that changed after that were read by someone who had written none of them.

| The change | Was the check wrong? | Outcome |
|---|---|---|
| Four processes of a test are paused before they are killed | Yes. Killed in turn on two cores, they could move a shard three times, and the third move rightly waits for the tick | It stands. The assertions are the same |
| The simulator accepts a pod map that a restart of its log has kept | Yes. The record lay on a majority, so it was chosen, though its leader died before it knew | It stands. The oracle looks at the disks, as it does for a group |
| The audit excused any client's value that stayed behind, if the heir was not among its candidates | Only after a needless verdict. The excuse held always, and with 4 candidates among 48 servers it left almost nothing to compare | **Tightened.** It holds only where `Status` has shown a verdict on that server at that time |
| The simulator gave a pod that fails over at the tick a cold start's time to place its shards | Only while a daemon is awaited. The time was given to every such run | **Tightened.** It is given only while some daemon or process is down |
| A proposal in the quick start is made again after a verdict | Yes. A needless verdict can take its instance | It stands. Each repeat needs a further verdict in the logs, so a proposal that always fails still fails the test |
| A restored pod's candidates are compared field by field | Yes. They now say that they are in doubt | It stands. Another test checks the new field |
| The simulator's demand that a move is taken proposes only candidates | Yes. One proposal in ten named any server, and in one seed both were rightly refused | It stands. The demand is the same |
| The README's bench gets over half of the cores while the tests run | In part. With 2.3 of 8 cores, a pod whose pace was chosen for all 8 left reads unanswered. Its timing was not stable, so no promise was broken, but the weakness is real | It stands, and the weakness is listed as not promised |
| The simulator lets a group wait for absent memories though its heirs' logs are damaged | Yes. The damage shows only when the logs are read, after the wait. But the excuse rested on what the pod said of itself | **Tightened.** The oracle must also see that no majority holds the log |
| Two tests of a starved pod name their heartbeat | No. The default pace had grown longer, and they keep the old, harder one | They stand |
| The simulator waits for a verdict while a process stretches its timeouts | Yes. After wrong verdicts a process waits longer on purpose | It stands. The wait has the usual deadline, and other runs get no more time |
| It lets an addition finish before it kills all processes but one | Yes. An addition cannot finish once its servers are dead | It stands. No demand was dropped |
| The oracle pads a torn buffer with zeros | Yes. A real read does, so a write that lost only its last zeros is whole | It stands. The checksum must still hold |
| The audit counts no keepalives that come in a burst as a wait for a `Failover` | Yes. In the record that failed, all 70 had arrived, within 0.12 s of the first watcher's | It stands. Three quarters of that record's keepalives still count |
| The audit lets a rival that asks for the very same candidates be told `DECIDED` | Yes. The pod cannot tell that from a repeat | The second reader made this change. It holds only for another token, and until a later version is known |
| A second return is acted on sooner, and the bench fails if the clock steps | Both ask for more | They stand |
| A planted bug's search begins with a known seed, and long tests run in parts | Neither changes a claim | They stand |

The same reader went through the new assertions for any that a peer, a disk, a clock or an operator could trip, and found none: each such input is judged
before it gets there. One reply between processes, that to `GetCandidates`, gained a field in a way that older builds cannot read. That was left, since release 0.1.0 has no such call and
talks to no later one. [The rules for formats](../CONTRIBUTING.md#changing-a-format) now name the case.

## A third reading

A separate review, by someone who had written none of them, read every change to an existing test or check from 0209283b to 87016188, and some others. **Six were looser, and were tightened.**

| The change | Verdict |
|---|---|
| The oracle excuses a second fork beside a full disk, if a member has died (f0b29b89) | **Looser:** any death since the first fork did, however long ago, and no test staged it. It must now be within two patiences of the ballot, as long as a call waits for its preview. `ExcusesAnotherForkJustAfterADeathButNotLongAfter` |
| The simulated operator confirms sets after a loss (18e6cfa7) | The promise had changed, and the demand for a primary is the same. But **looser:** it also helped a shard that had had a primary since the loss. Now only one that has had none |
| A test waits for the file of runs before it kills the process (69d32b9d) | Stricter for its own bug, which needs that file. But **looser** in that no test was left that killed a process as it answered. A new one does, and its old run repeats its stamp, as both libraries do. The file was written just after the answer. That [is mended](bugs/run-is-answered-before-it-is-kept.md), and the wait is gone |
| The Python example catches `Stalled` | Right for an example. But its test became **looser:** an `owner` that always raised would have passed. After a stall, a table of that pod must now answer |
| `rescue.txt` hands the groups back later | The rule changed on purpose, and the script shows that nothing moves before. But it was **looser** by an epoch. It now names the tick of the handover |
| The proof `read-among-unready-servers-misses-the-one-that-answers` became tests with fakes | **Looser:** no test saw a real server's ping name what it rescues. One now does |
| The time of rest begins again with each pod map (c0c8b198) | As strict. The deadline does not move, so a map that keeps changing fails the run |
| Every process must know of a drain before `server list` is asked (945a7403) | Stricter. The command may ask any, and the test had waited for one |
| `proposers.txt` proposes for a shard whose primary lives | As strict. A failover now rightly takes the other instance, and that scene is back as the third, with the answer that its sender gets |
| `ValuesAhead` moved; `test_going_on.py` follows a renamed field; the fakes, fixtures and fuzz seeds gained fields | As strict: the same loads, bounds and assertions. The fake's `GetCandidates` now fails as a server's does |
| The simulated operator takes an offered vouch, and overrules a primary whose list holds a removal up (ee52a8be, 8ec21006) | As strict. Each is an operator's step, taken only where the simulator itself sees the damage or the list. The run must still come to rest by the same deadline. They were read, and not tried with planted faults. The second was undone once a refusal held a removal up for no more than 30 timeouts |
| The test of 5,000 handshakes | Stricter on the cause: none may be closed unheard, and all eight reads must succeed. It does not time them |

These proofs were deleted as mended.

| Proof | What must pass in its place | Verdict |
|---|---|---|
| `late-proposer-that-nobody-awaits-loses-its-turn` | `LateProposer.*` | The same two tests, enabled, and two more |
| `one-role-fills-a-server` | `test_a_crowd_of_readers_with_a_watch_each_keeps_no_reader_out` | As strict: the same crowd, and it is seen to fill every place |
| `largest-calls-hold-up-the-api` | `test_the_largest_calls_hold_up_no_other_and_move_no_shard` | As strict on the cause. It bounds the median of nine calls by a share of the work, where the proof bounded the worst by 56 ms. But another call must also be answered while the parsing is frozen |
| `many-connections-keep-a-modest-call-waiting` | `test_many_connections_keep_no_other_address_waiting`, `Turns.*` | It judges order, and not time, for three sizes. The proof's callers differed in role, and turns by role have only the unit test |
| `map-keeps-a-dead-memory-while-its-reconcilers-restart` | `RestartingReconcilers.*` | As strict, in the simulator, with a shorter limit. Still shorter runs keep a proof |
| `second-visitor-to-a-cell-without-connections-is-crowded-out` | `CellWithoutConnections.*` | Stricter, in the simulator: both scenes, and every read of 24 rounds, where one of the last four did |
| `restore-ignores-the-archive` | `test_a_restore_leaves_old_history_in_archives` | Stricter: less room on the disk, and the history is read back |
| `unanswered-takeover-beside-a-blank-disk-waits-for-an-operator` | `test_a_takeover_that_loses_its_answer_beside_a_blank_disk_goes_on` | As strict. It stages what the proof met by chance |

Seven of the deleted proofs, all but the first and the last of this table, were run once more as they had been, and none showed its defect.

## A fourth reading

Another reader, who had written none of them either, judged these, and planted 32 bugs to see what the tests catch. **One excuse was too wide, and five bugs passed.**

| The change | Verdict |
|---|---|
| The oracle gives no vote to a memory on another branch (00512f73) | The old one was wrong: it counted a vote that the protocol forbids. The new one has the protocol's rule, and no more |
| It excuses a second fork (d6209888, 887e051b, 80637f98, da3a3380, 03aa5870) | The old one was wrong, since a fork needs all its memories. The first and third were too wide, and the others narrow them. As it stands it is strict: a pod that forks again after 12 s in place of 16, without a disk that has not failed, or at any caller's word, fails a test each time |
| The operator confirms only sets that have had no primary since a loss (03aa5870) | Stricter |
| The promise check excuses a recovery's `also_lost` (264bcba0) | The old rule was wrong, since those epochs were shown. But **looser:** a recovery that showed all history as lost would have passed. Now no epoch is excused that every survivor had |
| `mark_at` names its checkpoint's position, and `unanswered_in_a_round` asks no dead process | As strict. No older test that uses the second leaves such a process dead |
| `FormerCell` runs for longer before the move, and `StaleSpare` picks its spare by its log | As strict. Each fails without its guard |
| The wait for the file of runs (69d32b9d) is gone | Stricter: the test is as it first was, and another kills the process behind a flood of runs |
| `LeavingPrimary` repeats its list after 20 timeouts, where it waited 2 s | **Looser, because the system is:** 87be32f6 has a refusal hold a removal up for 30 timeouts, which are 1.8 s. It still fails if there is no hold. The two `RefusedPrimary` scenes that need longer were not shortened, but kept as [a bug](bugs/leader-falls-before-a-removal-notes-its-wait.md) |

| Tests that had never been seen to fail | Planted bugs caught | What passed |
|---|---|---|
| `Turns` | 5 of 5 | |
| `RunFiles` | 5 of 6 | A run that could not be written was left out for good. A new test sees that |
| `ReplacedMachine` | 4 of 7 | A host, or a process, kept the old machine's link: the test had waited until it was closed as idle. And a removed server's signals were taken. Tests now see all three |
| Former cells, in a replacement and an upgrade | 7 of 8 | No leader named the memories that it copies from. `SilentFormerCell.IsStillNeeded` now sees that |

The fixes for [a checkpoint that misplaces itself](bugs/checkpoint-that-misplaces-itself-keeps-a-leader-searching.md) and [a refused list](bugs/refused-list-hides-a-last-copy.md) were read too, and no fault was found. Every checkpoint that 0.2.0
or this release writes ends its index with its own position, so the first refuses no sound log. Each test fails without its fix.

## The tests of a removal's last step

[That fix](bugs/leader-falls-before-a-removal-notes-its-wait.md) changed the rule, and so the tests. Someone who had written neither read them. **Two checks had been lost, and are back.**

| The change | Verdict |
|---|---|
| `RefusedPrimary` became `LeavingPrimary` | Stricter. The list must be decided at the first try, and hold the removal up with no repeat. Both scenes that were disabled now run |
| `HoldsARemovalUpThoughTheLeaderChanges` is merged into `ThoughTheLeaderFallsAtOnce` | Stricter. It differed only by waiting for a note that is no longer needed |
| `HoldsNoRemovalUpForGoodWhileLeadersChange` adds the other copy again | As strict. A decided list must hold the removal up, so the old demand would lose data. The restarts and their bound are the same |
| `HidesNoLastCopyThatItsListLacks` became a unit test, and `BarsNoChangeOfAnotherServer` has its list decided | **Looser:** no whole pod judged a change while it held a list. `AListThatIsHeldHidesNoLastCopyAndBarsNoOtherChange` does |
| `ThatStopsAskingHoldsNoRemovalUp` is gone | It was wrong for the same reason. But **looser:** it had shown that a silent primary cannot hold a removal up for good. `ThatFallsSilentHoldsARemovalUpOnlyUntilItIsOverruled` shows the way out |
| `ChangesTest` judges a removal at its last step | As strict: only that step removes. The test of the steps asks for more |
| The new `IsPutOffThoughThePodStandsStillWithTheList` has its primary ask again | It stands, and marks [a limit](limits.md#limits-that-the-fixes-have-added). In that very scene the leader lives, and could have remembered the list. But no memory can store it, so a restart of that process leaves no trace, and the primary has heard only `UNAVAILABLE` either way |

## The last changes to tests

Each was read by a separate review that had not written it.

| The change | Verdict |
|---|---|
| `DISABLED_OldRot` became `LostHistory.IsEveryHoleAfterWhatItCallsUnread` | **Looser:** it excuses the very hole that the old test looked for. Both are kept, and the bug stays open |
| `Diagnosis.TellsALogThatIsAhead…` expects a warning | Stricter |
| `power_cut.txt` | Only its wording changed |
| The two `OrIsRemovedAnewWhileItIsDown` expect a refusal, and then force the removal | The old ones were wrong: they had a plain removal give up history. Every other assertion, seed and timing is kept |
| The recorder's `names_the_living` allows a late seal to name a process that was back | The old rule was wrong: it judged by the tick. The new one is as strict wherever a record can prove a fault, and still fails on doctored ones |
| `LastStepInFormat1.WaitsUntilThePrimaryHasACopyThatStays` became `IsCalledOffForAListThatReliesOnTheServer` | As strict. The old one expected the stall that was mended. The server must still stay for 10 s, and go in the end |
| `LastStepInFormat1.AListThatIsHeldHidesNoLastCopyAndBarsNoOtherChange` asks while the list is held | The new timing is sound, since the hold now ends. **Looser:** it no longer checked that the shard is reported as stranded. That is restored, and the server must now stay |
| The bench's check of a server's watch expects renewals | The old one was wrong: the API lists a renewed shard though its value stays. The new one is as strict on values, and stricter on renewals: one that is left out, not marked, or told to that watcher alone fails. A needless one that all are told is no longer caught by accident, but its Failover counts among the needless failovers |

The API had said that a server's own watch begins after the renewal. It need not: in 443 restarts among 104 servers, 31 of 45,654 groups brought a renewal later.
But each watch began after all that the last run had been told, also in 191 restarts among 5 servers, so no token was shared. The sentence now says that.

## Where the wait for a dead memory is kept

It could be written into the log, and would then outlast every process. But that needs a record for each memory that falls silent, and a time that
all leaders agree on. Every process of a cell already knows since when a memory has owed it an answer, so a new leader starts from that. Only a restart of them all begins the wait again.

## Wrong guesses

- **"A read-only leader needs only a majority that answers."** That passed the script written for it, and a seed failed within 6,000: one of the majority had lost its vote.
  Whether there is a quorum is the survey's to say, so the leader now gives up if any memory that the survey heard has gone.
- **"A seed that passes again has been mended."** Two had been left because later changes shifted their dice. Each hid a defect that a short script reaches.
- **"Any lone process with dead memories shows the dead rescuer."** The first script passed without the fix. With a third cell the survivor rescues that one, has a board again, and condemns the rescuer.
- **"`skew` of a server moves its memory host's clock."** It moves only the process's, as documented, and the first act for a log ahead of time never got ahead.

## The passes before the last

Fixes kept arriving, so the whole check was made four times, with new seeds each time. [The documents](reviews/0.2.0-last-check.md) have the last.
In these three, too, every rule held, no block was wrong, and none of the fourteen scripts showed its defect.

| Commit | Runs of the audit | Calls | Decided answers | Faults of the block device | Blocks written |
|---|---|---|---|---|---|
| 4d47d2a | 11 | 227,828 | 5,919,036 | 1,074 | 190,414 |
| 10436c8 | 12 | 250,928 | 5,948,581 | 2,328 | 565,355 |
| 2cfe166 | 12 | 253,169 | 6,077,299 | 1,117 | 253,746 |

One further run at 4d47d2a failed, and the fault was the new act's. `cuts_cross` ended with `tenure fault undo`, which also starts dead programs. The audit then started them
again, found their ports taken, and reported that they had ended by themselves. The act now starts them first, and the same seed was run with that.

## The earlier reviews

This review was made separately from the writing of the system. It listed the system's promises, recorded what clients sent and got back while real daemons failed under load,
and checked the record against each promise. It was done twice, the second time at ad7293d, after the fixes below. The machine was a busy 32-core Xeon VM,
so this says nothing of speed.

### The record

Each row is one run of [`tests/outside/audit.py`](../tests/promise-check/audit/README.md) at ad7293d. **Every rule held in every run,** and none was repeated.

| Flags | Faults | Calls | Decided answers |
|---|---|---|---|
| `--seed 21` | Exits, pauses, restarts, cuts, torn writes, floods, old, empty and corrupt disks, a recovery, a restore | 24,485 | 594,870 |
| `--seed 22 --servers 23 --durability disk --keepalive` | The same, with power cuts and storage daemons | 25,413 | 625,291 |
| `--seed 28 --servers 48 -- --epoch-ms=200 --candidates=4` | The same as the first | 29,840 | 531,227 |
| `--seed 27 -- --failover=tick --epoch-ms=100 --candidates=4` | Likewise, and no `Failover` may come | 25,444 | 608,879 |
| `--seed 23 --hops --servers 6` | Several failovers within an epoch, with every server's token followed | 4,891 | 93,245 |
| `--seed 24 --lasting --servers 16` | Slow and full disks, hung hosts, power cuts with machines that stay dead, a vouch, clocks wrong by an hour, a log ahead of time | 16,552 | 691,617 |
| `--seed 25 --lasting --keepalive --servers 7` | The same, with storage daemons | 16,613 | 697,581 |
| `--seed 26 --daemons` | Storage daemons hang, leave and restart | 2,974 | 61,210 |

The pods had 331 shards. The review added `--lasting`, and the rules for candidates and for restarts. Those catch [each of the 11 planted bugs](../tests/promise-check/audit/README.md#bugs-that-it-catches) that was tried.

Fourteen scripts that each showed a defect of f7ee726 were run as well. None showed it. The one for a clock that steps could not tell at first, since its leader
changed on the busy machine, and was run again.

### What it found

It found no wrong answer. It found these, and [each is mended](bugs.md):

- A process whose own cell's memories had died could leave another cell to a dead rescuer for ever. That broke promise 4.
- A dead memory was never replaced while leaders kept changing.
- With a timeout of two beats or less, status showed live processes as down, and added servers never finished joining.
- A group whose memories died during a takeover blamed a full disk, and took no recovery.

It also read the fault tests that had been changed along with the code. [Six had become weaker](separate-review.md), and were tightened again.

### The data path, the libraries and operations

A second review, which had written none of these, checked what the first had left out. The counts are from its last pass, at 0f98ddd, after the fixes below.
**No answer was wrong.** All but the block device ran on pods of 5 to 7 servers made by `tenure init`, with TLS, by the steps in the documents. Only the first recorder is kept.

| What | Faults | Record, and what it was held to |
|---|---|---|
| [The block device](../docs/data-path-rules.md): `tests/outside/volumes.py --seconds 200`, with seed 71, and with seed 72 and `-- --failback-after-ms=300 --epoch-ms=50` | 2,250 that overlap: processes, memory hosts, daemons and gateways killed or paused, links cut, and 296 copies made old or empty | 448,230 blocks written and 977,382 read. None lost, stale or torn, and every copy back in sync after each storm |
| Both libraries, as 65 runs of six storage daemons | 190 kills and pauses of up to five at once, and 19 lone daemons that hang | 5,998 tenures, 1,202 of them heard before their tick. Each token rose, and its epoch reads as that server's. No `exclusive` tables shared one. 30,876 sets decided, one for each version, and no primary outside its set |
| [The archive](../docs/recovery.md#archiving-old-history), and a chain of 20 [backups](../docs/recovery.md#backups) taken meanwhile | 33: kills, 4 of them in a move; pauses; empty and old disks; archives away. Then every memory replaced, two archives rotten and a third emptied | 11.3 million values compared with their first answer, in the pod and in its restore. A chain with one bit changed or one file missing restored nothing |
| [Upgrades](../docs/maintenance.md#upgrading) to a made-up next release, down, and up again; and from 0.1.0 | 21 rolling restarts; 16 mass kills in the mixed pod; an old process after the last step, also alone | 1.7 million values compared. No epoch was missed in the rolling restarts, and the old process stopped |
| [Keys](../docs/keys.md) | A token retired, an unsound reload, 200 SIGHUPs, a server added, a new authority | 18 times, nine calls at every server: each caller got its role and no more. No epoch was missed |

The block device's recorder fails on the daemon without the fence and on the one without the set in sync, each within its first three storms. It does not catch the one that
trusts a restarted copy, which [a staged fault](../tests/block/test_faults.py) does. The `demo` lost none of 96,000 writes in two runs, and a C++ daemon was built from the `.deb` with `pkg-config`.

It found these, and [each is mended](bugs.md):

- After a quick restart of a process, a volume could hang for ever, because the pod refused its primary's token.
- The block device could lose an acknowledged write to a copy that a power cut had torn.
- `tenure rebalance` never ended while a client kept moving shards.

It left these:

- Where any server will do, going home [makes up for every move of a client's](../docs/shards.md#going-home). With a quarter of the shards moved in each epoch, the pod moved a 64th more, and never rested.
- In one of three passes over the archive, a Python client saw an epoch 3 s late, and no fault lasted that long without a majority. Some 260 more faults did not bring it back, and its cause is not known.
- For a second after a new pod starts, `doctor` may warn that the pod map's memories have lost their witnesses. It does not notice rotten or missing archive files before the scrub does.
- `tenure shards 1=1 1=2` is accepted, and the last list wins. `tenure server add` does not add the newcomer to the operator's `pod.json`.

### What was not checked

- An archive that hangs, the units under systemd, and the alerts in a running Prometheus. Their own tests are in [the list](../tests/promises.md).
- Real power cuts, clocks and disks. Here they are injected; [these runs](faults-on-machines.md) had machines.
- Faults that last for more than some seconds. `replace_after_ms` was 2 s.
