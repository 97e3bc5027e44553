# Fuzzers, sanitizers and lint

Times are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, that was very busy throughout.

## Getting past the checksums

Nearly every byte that Tenure reads is checksummed or signed, so a plain fuzzer would test only the
checksum. The usual way round is a build that skips the checks, but then the code under test is not
the code that ships. Instead an input is a *script*, in the project's own codec, whose steps say
"write this record with a right checksum" or "sign this header". The seeds come from the real
encoders when the target starts.

Five minutes each (`make fuzz`), and seventeen on 5 or 6 cores for `node`:

| Target | Inputs | Edges | | Target | Inputs | Edges |
|---|---|---|---|---|---|---|
| beat | 42,597,662 | 199 | | node | 129,568 | 9,231 |
| config | 666,871 | 1,433 | | records | 19,191,739 | 544 |
| files | 35,896 | 1,876 | | rings | 929,686 | 234 |
| frames | 1,447,396 | 265 | | scenario | 476,585 | 1,310 |
| handshake | 13,217,440 | 243 | | signals | 3,241,083 | 360 |
| host | 2,789,217 | 1,158 | | table | 4,053,615 | 750 |

They found nothing. We had expected `node` to fall within seconds, and so distrusted it, and took
four bounds checks out of the code, one at a time:

| Check removed | `node`, from its seeds alone |
|---|---|
| A query's group | Found after 886 inputs |
| An index in a response | Found after 2,833 |
| The length of a list in a beat | **Missed** in 6,209 |
| An index in a change of ownership | **Missed** in 6,549 |

The first miss needs a list to lose an element and its count together, which no mutation did. There
is now one that does, but the four trials have not been repeated with it.

`node` is slow, at 10 to 50 inputs a second, because each input starts two processes and lets them
take over nine groups. It is the target that would gain most from a long run.

## TSan and libraries that are not instrumented

Debian's gRPC, Abseil and spdlog are built without TSan, which then sees their `memcpy` and `free`
but not their locks. The client's tests alone gave 1,643 reports.

| Tried | Result |
|---|---|
| `race:grpc*` | Not tried: it matches any frame of either stack, so it would hide our code in every callback |
| `called_from_lib` for gRPC | 417 reports left in the client's tests. Useless for the daemon, which then linked gRPC statically |
| `called_from_lib` for spdlog | Worse: it hid spdlog's lock but not our matching unlock. Compiling spdlog from its headers works |
| Pass over a report only if libraries made both accesses (`tools/tsan-reports`) | Kept. On the real pods, 2,332 reports fell to 9 kinds |

Of those kinds, the commonest was the gRPC loop's bell: correct, but ordered only by a lock inside
gRPC. It is simpler now that it has no such hand-over. The next run showed one real bug, a logger
that was destroyed while another thread used it. The real pods run under TSan in `make test-all` and
not in CI, where one rare false report would stop a good change.

ASan and UBSan found nothing. The feared mismatch between instrumented and plain Abseil containers
does not exist in Debian 12's version.

## What clang-tidy checks

Whole families (`bugprone-*`, `modernize-*` and so on) with the static analyser took 30 s a file, or
about two hours of CPU for `src/`. On a sample of 44 files they gave 85 findings: 31 were
uses of an optional whose check it could not see, and most others were taste. So `.clang-tidy` lists
only checks whose every finding is worth an edit, and `tools/lint` skips files whose objects have not
been rebuilt since they passed.

## What a small machine skips

Each sanitizer is another whole [build](build.md), so below 16 cores `make test` does none of them.

## Checks that were changed after they failed

Each one since 9f3d8f0 was read again in a separate review. Was it wrong, and is the new one as strict?

| Check | Verdict |
|---|---|
| `Chronicle::can_resume`, `Examiner::examine_under_cut` | Both excuse fewer groups from progress than before |
| `examine_under_cut` excuses a group that a change of members has left needing both sides | Right, but one look excused it for the whole cut. Now only while no process could resume it |
| A server's watcher may wait for history that only a dead memory has | Right: two of three memories were faulty. The first version also excused history lost for good, fresh watches and later holes; it no longer does |
| `Chronicle::keepers` | It was wrong, but the mend counted any copy. With `OverwriteOnlyCopy` planted, promise 2 failed in 10 of 3,000 seeds before and 4 after. Now only a copy in a log needs no acknowledgement: 8 |
| `Chronicle::ballot_begun` | It was wrong, but the mend excused a recovery by a process cut off from a whole majority. With the bar on too few answers removed, it fired in 5 of 10,000 seeds before and 2 after. Now only a minority may be cut off: 3 |
| `MapAuditor::asked` | The rule that groups always had |
| `Clients::is_forgotten` | Spares only calls that name what the newest map lacks, after a restart of the map |
| `Operator::bring_back_machines`, `Pod::follow`, `Examiner::ask_status` | They supply machines or ask again. Nothing less is demanded |
| Two more hops for a server's own watcher | Two delays of the weather, and nothing for other watchers |
| `Chronicle::awaits_the_dead`; a change of members that a cut splits | Each excuses only what no running memory, or no one process, could supply. Read, but not tried with planted faults |
| `liveness_test.cc` | The same assertions, on a function that was split off. `WrongClock.*` shows that it is called |
| The dashboard's fixture, `leave_no_daemons`, a status that may lag | They were wrong, and are as strict |
| The Python example | It was wrong, but the mend dropped two assertions. They are back, with a third |
| `OneFailoverRefusesNothingOfALoadWithRoomToSpare` | It had been eased from a failover of 110 ms to 100 when the leaders' goal was lowered, and it was not wrong. It is back at 110, and the leader again allows one seal 150 ms |
| The bench drops calls | They count as unanswered, but the report did not show them, and `kept_up` ignored how late they were. Both are mended |
| It stops programs from several threads | Closer to a fault at one moment, and still timed from before the first signal |
| It kills stopped programs at nice +10 | Only as `power` is undone, so no failover time is touched. **It did make the return gentler** on a shared machine. It has been taken out: see below |
| A poller for each client; runs of groups for the watchers | Clients are still told of no fault, and every group is still watched and timed. Runs need fewer connections, so they are the cheaper way to watch |

### The second look

Six of those were tightened by their review, and two scripts had lost an option. These were read once more, in another separate review.

| Change | As strict as before it was first changed? |
|---|---|
| `Chronicle::keepers` | Yes, but for the one case that was wrong. It adds only a copy in a member's log, and another check fails any log write that was not decided |
| `Chronicle::ballot_begun` | Likewise. It adds only a minority that the recovering process cannot tell from dead. The checks that nothing is decided twice still apply |
| A group that a cut splits | Likewise. It must be split within two beats of the cut and at every later look. The code does not ask *why* it is split, but with no memory dead only a change of members can do that |
| `Chronicle::awaits_the_dead` | Likewise. It ends when the member returns or is replaced. It does not ask whether the dead member has the entry, and the pod cannot know that either |
| The Python example | Stricter: the three first assertions, and a fourth |
| `OneFailoverRefusesNothingOfALoadWithRoomToSpare` | The same: 110 ms |
| `Survivor.IsNotSetBackForEverByStaleSignals`, with one leader a cell | Yes. With the guard that it was written for removed, it fails |
| `WrongClock`, with one leader a cell | It fails with no correction, and when the earliest or the latest clock is followed. But it had lost a case: a leader whose own clock is right, with a wrong one on its board. **That is back** |
| The bench killed stopped programs at nice +10 | **No, and it is removed** (fc440b5). A scenario says only that they are killed, and the change eased a test that was failing. It also reached a `kill` of a paused program |

With 250 servers on 8 cores that twice lose 126 processes, eight runs each way, 10 epochs were missed with the lower priority and 16 without. Of the 16 returns, 2 and 4 made an epoch late. That is
within the noise of those VMs.

An excuse that is used often could hide a bug, so `tenure sim --coverage` now counts them. In 556,000 runs at d27e915 the two of progress were never used.
47 recoveries were excused, for whatever reason, that had become needless since they began.

### The third look

Every change to an existing test or simulator check from 1f8fc58 to 90f2414 was read in a separate review. **None is less strict.**
They were read, and not tried with planted faults.

| Change | Verdict |
|---|---|
| `Holdings`, split from `Chronicle`; counts of excuses | The same conditions fail |
| The bench's `await` and its choice of clients | The same limits and numbers |
| The bench no longer lowers the priority of what it kills | Harsher |
| `ProcessDriverTest`, on a forgotten map | Changed after it failed, since a process now first writes the notices. The same assertions, but it no longer demands the news at once, and sets no limit: if it never comes, the test hangs until CTest ends it |
| `Handshake.RefusesAnotherVersion` | Changed after it failed. The wire's version had risen |
| `LostBoard` | Struck in epoch 4, not 6, with delays and phases that vary. The same assertions on more cases |
| `WrongClock`, `SeedsThatOnceFailedPass`, `table_fuzz`, lint's findings, the commands | Cases were added, and none was dropped |
| The witness's count of writes | It now counts only writes to the log, against the same number |
| `daemons_under` | It passes over only a program that has ended |
| The planted build compiles fewer files again | A guard that it missed would leave its bug uncaught, which fails the test |
| `tools/test` and its labels | Its three choices cover every test, and any failure fails it |
| `RareBeats`' plan, `Cell`'s racks, the fabric's new names | No assertion, seed or limit changed |

### The fourth look

Every change to an existing test or simulator check from 57c721f to 4062ea2 was read in a separate review. Nine tests had been made to bear
[stalls](late-seals.md#the-other-tests-under-stalls), of which six had failed. All nine were wrong, since the pod may rightly take a stalled server for dead. **Four had become weaker.**

| Change | Verdict |
|---|---|
| `test_faults_by_hand_stay_until_they_are_undone`, with a timeout of 1.5 s | **Weaker:** its power cut of 300 ms no longer passed for a death. The usual timeout is back. It lets a stall move shards between the two untouched servers, and requires that each can win one |
| `test_a_rolling_restart_never_stops_a_primary`, likewise | **Weaker:** every process was back before it was missed. Three of the ten now stay away until they are, and the epoch after each return is checked too |
| `test_replacing_every_server_keeps_all_history` tries again | **Weaker:** a refusal could hide that the last `replace` had returned too soon. A new test holds the new memory empty. It fails if the command does not wait for the refill, which this one does not |
| The recovery after a power cut tries again | **Weaker:** one silent memory excused any failure of any group. Each refused group must now name one, as the reason |
| `test_an_epoch_that_is_full_is_refused_with_a_pushback_and_is_still_sealed`, with 1.5 s | The same load and assertions, and the bug that it found was [mended first](late-seals.md). It no longer fails if the flood delays a beat, which was a test of speed. `Flood.*` bounds the leader's work in simulated time |
| The tests of metrics, of added shards, of lost history and of a restored map, with 1.5 s | As strict. None needs a death to be noticed, and none tries again |
| The simulator's last process may put off its own removal | It was wrong, and is as strict. The excuse needs the newest decided map to have that process leaving. Everything else is still required of it alone, and the removal once a second starts. The promise had to be narrowed: a removed process stops |
| `Grace`, `Cadence` and `Prognosis` in tests | New names, with the same numbers |

Three things that the last look had not read were tried with planted faults:

| Check | Can it fail? |
|---|---|
| `Packed.*` | Each fails without its own rule. But both passed when a packed pod **never** waited for the roll call; a third case now fails then. Both still pass if the dead are not counted on the hub's summary |
| `ReplaceADeadRescuerBeforeItsClaimsLapse` | Without its rule, at 4 of its 8 moments: those from 25 to 2 ms before the tick |
| `tests/outside/rules.py` | The doctored records reach all 38 places where its 18 rules complain. No rule says that a proposal in time must win, beyond one in each run, so the audit could not have found the late leader's bug |

**The mend of that bug had made one of the audit's inferences wrong.** It took a proposal that was seen to have won as proof of its group's seal. A late leader now decides
those one record earlier, so `never_stale` would have blamed a true "undecided" for another shard. No run had met that. Such a win now proves the seal only
once its proposer has heard. The rules on ticks and outages count it as before. On three records with `SkipConfirm` planted, the old and the new rules find the same 263 stale answers.

### The hold that caught no write

At a load of 84 on 32 cores, `test_processes_die_pause_and_are_held[tcp]` failed: its hold caught no write in the 450 ms for which it waits.
4358fb7 replaced it with two tests, which a separate review then checked. **The test was wrong.** That pod's median epoch took 705 ms, and nothing
promises that one process writes within 450 ms. The trap is set above the transport, and works over TCP. `leader:0` picks the highest ballot,
as documented, and its holder may be deposed a moment later.

**The first replacement still assumed speed.** It excused the hold only if all four epochs were late. But a leader that stalls is deposed, and its
successor keeps time. Of 16 runs that stopped the leader for 30 to 90 ms around the hold, one caught no write with every epoch settled in 21 ms.
So the mixed test now also excuses the hold if a shard failed over while it waited, and counts the epochs from when it really began.
The calm test excuses nothing. No scenario was changed.

| Trial, over both transports | The mixed test | The calm test |
|---|---|---|
| The code as it is, also on 2 busy cores | Passes | Passes |
| Planted: the trap never springs | Fails | Fails |
| Planted: the bench pauses a leader without waiting | Passes, as that looks like a stall | Fails |

The calm scenario also caught its write in all 16 runs that shared 2 cores with up to six other pods. A leader that is deposed before it writes,
with no shard moved and an epoch on time, would still fail the mixed test. No run met that.

**`test_memories_forget_tear_and_stop` assumes speed too, and is unchanged.** Its tear needs a record within 900 ms, and caught one in all 24 runs on 2 busy cores.
But with up to 7 pods and 8 busy loops on those cores, two of eight runs never finished their epochs, though with no violation. The scenario takes the data of three
of five memories in 3.6 s, and in both a repair from the first loss never ended, so a majority seems to have been lost. With the third loss left out, all 12 runs
under that load finished, and their slowest repairs took 3.9 to 8.6 s.

No other test changed from 5c7299a to 4358fb7.

### The fifth look

The fourth look's own changes (94fecca, 1a413ea, 9300ed9) were read in a separate review, and held against 57c721f. The four tests on real pods also ran six times each, while
some or all of their programs were stopped for 100 to 600 ms every 0.7 s on average.

| Change | Verdict |
|---|---|
| A win proves a seal only once its proposer has heard | The old inference was wrong. But the new one was **a little weaker than it need be:** a proposer that *loses* also hears only after the seal. That counts again, with a doctored record that 57c721f catches and 94fecca does not |
| `test_faults_by_hand_stay_until_they_are_undone` | As strict, but for the one case that was wrong. 6 of 6 passed |
| The recovery after a power cut; the new test of a refill | As strict, and stricter. 6 of 6 each |
| `test_a_rolling_restart_never_stops_a_primary` | As strict. 5 of 6, and then 24 of 24. In the failure five processes ended as the shell that had started the run did. A trial with `sleep` showed that this hangs up whatever is stopped just then. That run's logs were not kept, so the cause is inferred |
| `Packed.*` | A case was added, and none changed. Time is simulated |

**Two lines had no test.** `GivesTasksTheirBudgetHoweverLongItsMessagesTook` now holds the calls' own budget. It tries until two tasks share a slow step, so a stall only delays it. With one budget for the
whole step it failed 4 times of 4. Its first version passed then too, and was mended. **The count of the dead on the hub's summary still has none.** In 30 simulated mass faults on 128 packed servers, at five moments, with
and without a straggler, the first, median and last seals came in the same millisecond without it. So we cannot show that it is needed.

## The audit from outside

It gained four acts (`deposed_with_a_minority`, `hub_lost`, `flood`, `backup_under_fire`), servers that watch their own shards
throughout, and three rules. These runs of `tests/outside/audit.py` were at 94555be. Each had all 20 acts, and every rule held.

| Seed | Pod | Acts | Calls | Decided answers | Epochs watched | Calls pushed back | Answers of the restored pod |
|---|---|---|---|---|---|---|---|
| 201 | 104 servers, so a hub and rare beats | 20 | 16,347 | 468,460 | 119,458 | 13 | 6,000 |
| 206 | 128 servers, disk durability | 35 | 28,251 | 744,635 | 275,784 | 35 | 150,400 |
| 202 | 19 servers, `--heartbeat-ms=100 --timeout-ms=180` | 44 | 28,499 | 652,461 | 58,636 | 16 | 26,480 |
| 203 | 11 servers | 20 | 14,052 | 434,753 | 34,401 | 11 | 114,526 |
| 204 | 7 servers, disk durability | 20 | 13,006 | 367,725 | 22,617 | 14 | 20,191 |
| 205 | 11 servers on 2 cores | 20 | 13,533 | 418,819 | 33,152 | 12 | 106,251 |
| 1 | The same, as `make test` runs it: 67 s | 20 | 13,378 | 409,760 | 34,865 | 13 | 103,934 |

Seeds 101 to 110, on the code of the half hour before, held too. They had up to 128 servers, and 3, 5 and 7 replicas.
The audit judges no times, so it says nothing of missed epochs, and it never had more than 128 servers.

### On the last code

Two of its checks were weaker than they looked. It allowed a seal 250 ms before its tick, so it could not have seen the one that
was 3 ms early. It now allows 0.2 ms unless a clock has been made wrong, and fails when all clocks are secretly 3 ms ahead. And it
skewed only a running process, which ignores that for a minute; `wrong_from_the_start` restarts it.

It also gained `stuttering_start`, `machine_stands_still`, `rescuer_paused`, `guests_removed`, and lone reads of old epochs with a rule
of their own. A probe counted 3,170 excerpts in one short run, so those reads do take that path. The three planted bugs that were
tried again (`DropAccepted`, `GapIsUnchanged`, `SkipConfirm`) are still caught. One trial failed by a new act's own mistake: it started
a process that `tenure fault undo` had already started.

These runs were at 90f2414, three at a time on 8 cores of a busy machine. Each had all 25 acts, and every rule held.
With 7 servers there is one cell, so `rescuer_paused` and `hub_lost` do nothing.

| Seed | Pod | Calls | Decided answers | Epochs watched | Calls pushed back | Answers of the restored pod |
|---|---|---|---|---|---|---|
| 401 | 104 servers, so a hub | 30,260 | 769,275 | 215,438 | 21 | 87,000 |
| 402 | 128 servers, disk durability | 35,008 | 907,679 | 314,984 | 20 | 7,500 |
| 403 | 11 servers on 2 cores | 21,893 | 621,067 | 49,072 | 14 | 147,626 |
| 404 | 19 servers, `--heartbeat-ms=100 --timeout-ms=180` | 25,578 | 472,167 | 40,244 | 19 | 85,067 |
| 405 | 13 servers, 3 replicas, disk durability | 21,858 | 560,948 | 49,978 | 13 | 46,009 |
| 406 | 16 servers, 7 replicas, 1,500 shards | 27,277 | 1,578,325 | 44,472 | 13 | 46,500 |
| 407 | 7 servers, disk durability | 20,289 | 539,261 | 32,327 | 16 | 165,500 |
| 408 | 48 servers | 27,404 | 693,843 | 93,878 | 13 | 95,500 |

Then six scenarios ran once each, on the same commit and cores (`tools/measure NAME 409`). None had a violation or a needless failover.

| Scenario | Epoch, ms | Missed epochs | Worst settle, ms | Worst failover, ms |
|---|---|---|---|---|
| `half-heard` | 250 | 0 | 109 | None: it only cuts |
| `hot-corner` | 1,000 | 0 | 253 | 1,475 |
| `late-and-early` | 300 | 0 | 141 | 316 |
| `pile-up` | 150 | **3** | 208 | 260 |
| `quick-epochs` | 100 | 0 | 42 | 100 |
| `seven-copies` | 500 | 0 | 99 | 374 |

**`pile-up` misses epochs on 8 cores**, each at the tick after the rescuer is held. Its 37 servers are then more than 4 to a core, and so
beat rarely. To tell whether that was the cause, and whether it was new, seeds 409 to 411 ran in four ways:

| Code | Cores | Beats | Missed epochs | Worst settle, ms |
|---|---|---|---|---|
| 90f2414 | 8 | Rare, as the pod chooses | 3, 3, 2 | 209 |
| 1f8fc58 | 8 | The same | 2, 2, 3 | 199 |
| 90f2414 | 8 | `heartbeat_ms = 11`, `timeout_ms = 56` | 0, 0, 0 | 86 |
| 90f2414 | 16 | As the pod chooses | 0, 0, 0 | 91 |

So it was not new: with rare beats a second rescue took about 200 ms, which is more than this scenario's epoch. The rescuer's successor at home
waited for its claims to lapse, though it had just seen it fall silent. It no longer does. The same seeds then missed 1, 2 and 1 epochs, by at most 22 ms. So it is
only half mended: cell-mates who rest do not look until their next beat.

After that last change (ee5feb9) the audit ran again on seeds 411 to 413, with 104 servers, with 19 and rare beats, and with 48 and disk durability. Every rule held.
So did 30,000 new seeds of the simulator.

### After late seals

**A rule that a proposal wins.** "Sent in time" cannot be judged on a machine that stalls, and nor can "live". So `leader_oversleeps` proposes a leader to itself, for four epochs, and `has_its_turn`
judges those only if that leader then sealed two more epochs before the first of them, and had the same ballot after the last. In between, every process is stopped. On 57c721f, 12 of 12 such proposals lost. Now they win:
12 of 12 in the same run, and 276 of 276 in three runs whose programs and clients were also stopped at random. "Win" allows a rival's proposal for that epoch. A stall at the wrong moment leaves the rule with nothing to judge, and the run says how many it `held`.

Each of these runs had all 26 acts, and every rule held, with four proposals judged. They ran three at a time, at a load average of up to 190. Seeds from 711 were at 97e5ce0, and the others on the programs of 5c7299a.

| Seed | Pod | Calls | Decided answers | Epochs watched | Calls pushed back | Answers of the restored pod |
|---|---|---|---|---|---|---|
| 701 | 104 servers, so a hub | 30,139 | 724,094 | 192,001 | 13 | 58,500 |
| 702 | 5 servers | 20,055 | 479,791 | 26,946 | 17 | 40,382 |
| 703 | 11 servers | 22,126 | 544,247 | 42,189 | 2 | 91,687 |
| 704 | 128 servers, disk durability | 30,321 | 767,333 | 238,646 | 19 | 160,000 |
| 705 | 19 servers, `--heartbeat-ms=100 --timeout-ms=180` | 25,127 | 466,638 | 42,507 | 12 | 36,079 |
| 706 | 7 servers, disk durability | 20,794 | 489,349 | 28,079 | 16 | 52,298 |
| 707 | 48 servers | 22,210 | 577,516 | 121,895 | 16 | 167,155 |
| 708 | 13 servers, 3 replicas, disk durability | 21,739 | 546,691 | 44,425 | 20 | 142,661 |
| 709 | 16 servers, 7 replicas, 1,500 shards | 22,233 | 1,956,020 | 54,082 | 19 | 664,500 |
| 710 | 112 servers | 34,356 | 986,290 | 335,236 | 10 | 15,500 |
| 1 | 11 servers | 20,954 | 599,851 | 63,383 | 9 | 142,330 |
| 711 | 104 servers, so a hub | 29,938 | 723,123 | 181,461 | 12 | 158,000 |
| 712 | 128 servers, disk durability | 32,946 | 793,839 | 248,035 | 21 | 78,500 |
| 713 | 5 servers | 20,306 | 488,017 | 27,077 | 20 | 112,540 |
| 714 | 11 servers | 21,861 | 552,258 | 38,533 | 15 | 34,093 |
| 715 | 19 servers, `--heartbeat-ms=100 --timeout-ms=180` | 25,287 | 445,378 | 34,654 | 15 | 53,622 |
| 716 | 7 servers, disk durability | 21,235 | 503,896 | 30,353 | 13 | 167,486 |
| 717 | 48 servers | 22,620 | 581,485 | 124,453 | 15 | 21,846 |
| 718 | 13 servers, 3 replicas, disk durability | 21,995 | 543,828 | 45,340 | 10 | 121,808 |

**One other run failed,** in a [trial as a new user would make it](build.md#once-more) on 2 cores, at a274e96 with seed 1. After `storm`, `tenure server add` said that the pod map's log had lost too much. **The audit was wrong.** A storm spoils a minority of each
cell, but the map's five memories lie in both cells. Memories 2, 7 and 9 were three of them, and forgot within 0.8 s. The refusal is [documented](../docs/pod-map.md). Wiping just those three brings it back, and wiping 1, 2 and 7 does not.

The storm is as it was. If one has spoiled more than a minority in all, and `add` then fails with just those words, it must now succeed with `--restart-map`. With those three wiped it did, twice of twice, and every rule held; none of the runs above needed it.
The API does not name the map's memories, so the audit would excuse a map that such a storm had lost without cause. Only the simulator checks that. The new act has also changed the order that seed 1 gives, so that seed's passing shows nothing about this mend.

After the mend of the bench's `hold` (481c861), every rule held again on seeds 741 to 743, with 104 servers, with 7 and disk durability, and with 48.

**Both later changes to fault tests were read in a separate review.** The excuse for a hold that catches nothing (fda104f) needs the report itself to show lateness or a failover in the
wait, and `held` has no excuse. The audit's `--restart-map` (90ab18f) needs a storm that took more than a minority, and those exact words; the command must then succeed, and all rules still apply.
It is weaker in the one way that is said above.

**Then the audit failed in CI, and the system was wrong.** With seed 1, a process that had stood still for 10 s refused two timely calls ([bugs.md](bugs.md)). It takes a pause at one moment, so
seed 1's passing since proves little; `DoesNotJudgeACallByTheTimeBeforeAPause` failed 3 tries of 3 without the mend. After it (09981f8) every rule held on seeds 1, 751 and 752, with 11 servers, 104, and 7 with disk durability.
