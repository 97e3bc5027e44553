# The tests and rules that changed with upgrades and moves, after d707dc37

This is a separate review, by a model that wrote none of these changes. It read each diff of an existing test, checker or bound, through a2bd900c. Tests that were only added are left out, unless they were narrowed after a failure.
It built nothing, planted no bug and replayed no seed. It ran two scripts on the programs of c6da519f.

## Seed 956 of `replicas` showed a bug

That seed lost data: a member's disk was blank, an operator shrank the set to that member, and the server with the only good copy was removed. Commit 281ea287 called that beyond the promise, and let the simulator remove only a server whose disk could be lost.

**It is within the promise, and it needs neither a shrink nor `--force`.** The manual says that a removal waits until each of the server's shards has as many copies as homes. These steps broke that on a real pod of seven servers, with the key-value example and `min_copies = 2`:

1. Four shards have the homes 4, 5 and 6. The daemons of 5 and 6 are killed, so each set shrinks to 4.
2. Server 4's disk is wiped. All three daemons start again, and 5 and 6 have every acknowledged write.
3. `tenure server remove 5,6` succeeds in 4 s, though no copy has been filled. Only then does it say that the shards lack copies.
4. No server of the pod has all the writes. A reset to server 5 is refused, and so is `undrain`. The log advises a reset to a stale copy.

`CopyMover::look_at` waits for a shard only while its set or its homes name the leaving server, and the pod itself takes that server out of the homes. `RosterOracle::note_full_sets` spares the same shards.
The writes stay on the removed disks, which the manual says to keep, but no command brings them back.

The repair is to let a removal wait for such shards too, and then to let the simulator count a leaving server as a copy until it is removed.

## Looser without a good reason

| Test or rule | What it lets pass | Repair |
|---|---|---|
| `ReplicaFaults::can_go` and `ReplicaOracle::counts_on` (281ea287) | The loss above. A leaving server also no longer counts when a shard is excused for disks that went bad under a write, even after its removal is called off | As above |
| The block device's rows in `tools/targets.toml` (fc912087) | A longest write of 80 ms in place of 70, and of 20 ms in a drain in place of 10. The plan for the library named these numbers beforehand, but nothing shows that the old ones were wrong, and some runs would miss them | Restore them and report the misses, or say beside the figures that they were raised |
| The operators of `ReplicaRun::follow_advice`, `Rig._admit_erasures` and `tests/outside/volumes.py` | They reset a set if any home is blank or erased, where they mostly needed a member to be. So a shard may wait needlessly for a blank home, a bug that was found twice by hand. The checks of the data still hold | Count a home outside the set only if the set is in doubt or has one member, and only if a disk did go bad |
| `tests/block/advice.py`, and the tests that wait for `ASKS_FOR_DISKS` | The rig follows the log's advice only once it has read every file and seen that the advice is right. It used to run the logged command as it stood. The log may name a stale copy while better ones are silent, and no longer says which disks are blank | Let that line name the blank and the silent servers, and follow it without reading the files |
| `test_an_interim_primary_follows_an_operators_set`, `test_an_interim_primary_notes_no_set_that_it_has_only_read` | An idle volume without processes gets no copy back. The old tests were right, and the product does less | Keep the old form as an expected failure, with a known issue |
| `test_a_copy_returns_though_a_rival_has_left_its_fence_there` | Nothing checks that the copy was dropped, or that it got a rival's fence | Assert both before the links are mended |
| Three tests in `tests/block/test_clients.py` | They sleep where they saw the write wait, so a stall can leave the scene unstaged | Wait for `LACKS_COPIES` |

These have since been repaired, as [the library's entry](../replica.md) describes. The old forms of the two tests of interim primaries pass, and the targets of 80 and 20 ms stand [beside the earlier ones](../block-device-on-the-library.md#2000-volumes-at-the-full-rate).
The simulated operator counts a blank home of a set in doubt even if no disk went bad, since the library cannot tell such a home from a lost disk.

## Looser, for a good reason

| Test or rule | What it now lets pass | Why that is right |
|---|---|---|
| `Rig.ask` | 1.5 s of silence counts as a refusal | A volume that waits now holds the call. A wrong answer that came later would be missed there, but those tests go on to check the data or the log |
| `test_copies_in_doubt_that_have_one_version_and_differ_wait_for_an_operator` | Copies with one stamp are not compared byte by byte | The library answers only once every member has the present set's version, so a dropped copy cannot tie with one that has an acknowledged write which it lacks. The new test forges the label that it can have, and demands equal files |
| `test_a_last_copy_whose_disk_has_gone_back…[old]` | No operator is asked | The library takes the newest copy, as the operator was told to. The check of the data is the same |
| `test_a_volume_with_one_home_is_refused_unless_that_is_asked_for` | A volume with one home takes writes | The homes are now an operator's word to the pod. The changelog says so, and the new test has the write wait until then |
| The tests of a removed home that is still a member | They are deleted | The pod takes such a server out of the set. But the old block device could go on from its copy, and now nothing can |
| `test_a_takeover_that_loses_its_answer_beside_a_blank_disk_goes_on` | Its successor loses no answer | The word that could be used up is gone. The next test still loses an answer beside a blank disk |
| `test_tries_do_not_pile_up_behind_a_primary_that_waits` | 16 writes may wait, and reads are not tried | The library holds calls, and the bound is now a count. The test sends one more |
| Block tests whose pods have `min_copies = 3` | They run without excusals | Their daemons did not ask for excusals before, so the scenes are the old ones. The test under load has the default |
| `interim-slow-after-heal` | Its successor has shorter faults, and may try again | The old script, run unchanged for this review, passes: each write took 0.1 s |
| `MembersThatDifferAreWritableWithoutWaitingForATick` | 18 hops in place of 16, if the writes are forgotten | The successor first asks for them. The usual case now has a bound of 10 hops and no record |
| `NewHomesDoNotPassForLostDisks` (f105d914) | With `waits_for_every_disk`, a lone restarted member beside blank homes waits | It may be a snapshot, and an older test of the block device demands that wait |
| `SetOracle::go_back` | A recovery may resume with a set that lay only in a member's buffer | The product rightly reads buffers. Three new tests hold the bounds |
| `ReadBack::check_standing`, `SetChanger::give_up_last_copies` | A server whose daemon is down is no heir and no copy | The pod may give it no shard, so the old check was wrong |
| `Operator::gives_up_on_fills` | In most kinds a removal is forced after 2 or 12 timeouts, even if its new homes live | Removals did not wait for fills before. The kind `replicas` never forces one, and `RemovedHome.*` holds the wait |
| `AnswerChecker::check_origin`, `RosterOracle::evict` | A new shard may have homes that the pod chose, and a removed server may be evicted | Both are new promises. `check_own_homes` judges the choice, and `find_removed_in_sets` demands the eviction |
| The stored pods' sets | They lack removed servers, at a higher version | The tests compute the set, and the version too unless the pod was stored during a removal. Every decided epoch must still be as it was |
| Removals with `--force` in `test_restore.py` and `test_new_copies.py` | They do not wait for copies | No daemon fills any there, and the old removal did not wait |
| `Attaches.ASilentMemoryGetsOneInATimeoutWhileTheNetworkIsCongested` | It is deleted, and one memory may be asked more often | That mode is gone. `PacketBounds.*` bounds all of a process's asks together |
| The kind `upgrades`, after seeds 2949 and 36 | No memory stays dead, and the operator makes an empty change after a take-back | The kinds that change the map already had the first limit, and the manual prescribes the second |
| The planted bug `ServeTellsLaterSet` | Another kind searches for it | Late pages became rare. The search must still catch it, and a script does too |

## As strict, or stricter

| Test or rule | Why |
|---|---|
| The replica oracle's excuse for an erasure | It is deleted. The faults instead avoid the cases that it excused |
| The block daemons without a rule | All five remain, and four now use the library's planted bugs. No planted bug was deleted |
| The tests of spared files | The file must be kept byte for byte, under its new name |
| `test_a_read_asks_a_copy_whose_addition_has_had_no_answer`, and the test of a rival's takeover | The first freezes the copy, so a read that skips it still fails the test. The second moved to simulated time, and needs no retries |
| `test_a_failover_keeps_the_second_copy…`, `test_a_daemon_that_is_cut_off…` | They judge by the pod's set, and no longer by the log |
| Forced sets that now say `reset`, and shrinks that are followed by `resume` | The old tests expected a shrink to reset a set or to end its doubt. The oracle now fails a reset that nobody asked for |
| `a_set_that_was_read_gets_into_no_stamp` | Only its staging changed, and its planted bug must still fail it |
| `WireVersion.*`, `RefusesAnotherVersion`, `reads_format` | The hosts' messages have a check of their own, and format 4 must now be refused |
| The two deleted defects about removals | `RemovedHome.*` and `test_retiring.py` stage them and must pass |
| `LivenessChecker::ask_status`, `ServedDaemons`, `LogOracle`, `MapAuditor` | They gain checks or ask again, and drop none |
| The bench's stand-ins and notes | No check and no limit changed |
| The tests of the live page, the packages and the C library | They have new words or new paths, with the same faults and waits |
