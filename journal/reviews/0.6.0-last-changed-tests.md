# The last changes of tests, rules and the product, after 9247dd15

This is a separate review, by a model that wrote none of these changes. It read each diff of an existing test, rule, oracle or bound through 04f4451d, four earlier edits, and those of the product's diffs that could lose data, give a wrong answer or race.
It built nothing, planted no bug and replayed no seed. It ran one script on a pod of six servers, and the doctored records of the promise check. The last section says what it did not read.

## Two gaps in the product, both mended

**A replacement still erased a copy that might be the only good one.** Commit 021e77a8 refused to replace a live server beside a lone copy, but took a server for dead if only its process was down.
On a real pod, a shard had the homes 0, 2 and 4 and the set 0. `tenure server replace 2` was refused. Once process 2 had been killed, the same command succeeded without `--force`, though that machine's memory host was answering.
Since 1788d2f2, either program shows that the machine lives. A machine that is switched off still looks dead, and [the known issues](../../docs/known-issues.md#wrong-answers-and-lost-data) now say so.

**A held read could be answered after all.** The replica library held a read of a write on too few copies only while its primary was a member. With `min_copies = 3` and the set A and B, a forced shrink to B let the read through.
This was found by reading. Since 1f99321b such a read is turned away, and a test stages it. Both mends were read, and neither was run for this review.

## Still to repair

| Test or rule | What it lets pass | Repair |
|---|---|---|
| The soak's `relist` (8be75573) | Its old form was wrong, since new homes no longer change a set. But the new one only shrinks, so `lists_bind` no longer sees a set gain a server while leaders die | Add rounds of new homes in a pod in which no daemon has begun, where they still become the set |
| `ReplicaOracle::survives` | Nothing, but it fails a run for a fault that the library cannot survive: `tenure sim --kind replicas --seeds 7105662`. A write that was never acknowledged returned when both members' disks were lost, and a read showed it. Both disks then went back again, to snapshots from before that read's tenure, and the newer stamp lacked the write. The oracle had allowed that since the older snapshot happened to hold it | Count a copy that goes back only if its stamp still outranks every copy without the write. This is from one trace, and needs a second reader |

## Repaired since

The review itself did not read these repairs.

| Test or rule | What it now demands | How that was checked |
|---|---|---|
| `ReplicaOracle::note_removal` | A lost disk excuses nothing once the set has been without it while no server was leaving. One that is dropped during the removal still counts | Two tests of the oracle. Of the seeds 7100001 to 7108000, with 2,113 retirements, none fails this check, and 9 shards are still excused. The one seed that fails, above, does so without this repair too |
| `table_is_current` | By Status, the skewed host was one of the group's memories while the epoch was late | Three more doctored records break the rule, and passed the old one. The record that led to the exception still passes |
| The soak's `replace_while_it_runs` and `replacement_called_off` | Both add `--force` after either refusal about copies, and D83 has the new one. The second fails unless its preparation is decided and Status shows the awaited swap | Short runs of both acts, with and without `--candidates`. With a request that the pod cannot accept, the second act fails. No run was seen to meet the new refusal, so its words are matched only by reading |

The stricter act failed at once with `--servers 7 --seed 2 -- --candidates=3`, and so did `replace_while_it_runs`. The load's values that are decided at once kept giving the server shards, and the pod's refusal said to drain it first.
Neither act took that step. Both now do, and only after that refusal. This change followed a failed run, so it needs a second reader.

## Looser, for a good reason

The first three were changed after a run had failed, and are not as strict as the rules that they replace. Each has doctored records just outside its exception.

| Test or rule | What it now lets pass | Why that is right |
|---|---|---|
| `table_is_current` | While the clock of one of the group's memories is skewed, an epoch's age counts from when anyone was first told of it. D53 promises less than it did | The pod had settled nothing newer, and the libraries of 0.5.0 already excuse that lag on purpose. The bound is the same |
| `sets_in_order`, by `asked_by_voiding` | A version may rise with the same set, if a list keeps a replaced only copy beside others | Deciding that list would let a blank machine pass for a good copy. `vouches_for` has had the case since 0.5.0 |
| `sets_in_order` and `refusal_has_cause`, by `asked_by_replace` | A replacement may take its server out of a set that an earlier one left | Only that exact set and version are accepted |
| The soak's `rival_runs` and `last_copies` | Their last removal gets `--force` | It does so only after the command has said that it waits for a fill, and no daemon there fills. The removals that race a last copy are still unforced |
| `GroupChecker::judge_demand` | A value may be in force ahead of its seal, if the seal lists that shard as renewed | A renewal is a failover to the same server. A new test catches any other shard |
| `ReplicaRun::await_service` | On half the seeds, a shard with too few live homes need not be read if its primary says that the last write may be lone | Such reads now wait by design. The run takes the library's word, but two tests demand reads where the write is known to be safe |
| `ReplicaRun::help_shard_in_doubt` | An operator reads a shard in doubt that has no copy, or calls a removal off | The removal's message gives both steps. The product does need that help |
| `ADropThatThePodWillNotMake…` | It sets `reads_lone_writes` | Its read follows a lone write. The timing and the bounds are the same |
| `SetChanger::send` | An operator's `DECIDED` may name a version below one that was reported | A late repeat is told the version that it made. The log must have granted it, and `CONFLICT` for a change that was made now fails the run |
| `SetOracle::go_back` | A vacant row may resume with a raised version | Only if its birth may lie in a hole. Two new tests hold that bound |
| `LivenessChecker::end_doubts` | The operator answers again once a free number has got a shard | The first answer was about no shard |
| `SetChanger::has_unfilled_set` (4433803f) | The operator also forces a removal while any set is down to a lone copy | The product now waits then, and those kinds have no daemon that fills. `RosterOracle` has since come to demand that wait, and has a planted bug for it |
| `test_a_drained_server_that_has_the_only_trusted_copy…` (21672b85) | It calls the volume only after the set is whole | It now waits for the drop that it is about. No client's call meets the drained interim primary any more |
| `BarsNoChangeOfAnotherServerThatIsDown` | The server's memory dies too | It first asserts the new refusal |
| The last check's `the_store_is_linearizable` | A block's read may go back, if its write was still unanswered at a reset | The block device sets `reads_lone_writes`, and its page on copies says so. So the mend of such reads does not reach that device |

## As strict, or stricter

| Test or rule | Why |
|---|---|
| `check_standings` of the stored pods (83f95331), and the test of a pod whose folder has moved (dc33a2b2) | Each only waits for what its scene needs. The assertions are the same |
| `LivenessChecker::ask_status` (a8a354db) | It asks again if the process that it asked has stopped, and still needs an answer |
| `ServedDaemons::open` | The simulated daemon lost requests without counting them. A new test stages that |
| `ReplicaFaults`, `ReplicaOracle::answer`, `ReplicaRun::follow_advice` | Any server may be removed, reads of lone writes are judged, and the operator resets in fewer cases |
| `tests/block`, and the block device's storm | The rig runs the logged command without reading the files, and a `CONFLICT` no longer passes for a reset. The tests wait for what they slept for. The deleted defect is now a test that must pass |
| `RosterOracle::note_full_sets`, `drains_spare_a_copy` | They demand more copies |
| `a_set_that_was_read_gets_into_no_stamp`, the first seed of `ServeTellsLaterSet` | Only the staging and a hint changed. Each planted bug must still be caught |
| The test of the known issues, the wire version's checksum, the clients' fixtures | They have new places or new forms, with the same demands |

## The merge of the audit into the promise check

Every fault and rule of [the merge's tables](../one-record.md) was kept, as far as these counts and samples show.

- **Acts.** Both sides have the same 34 registered acts of the audit and 66 of the soak. The 301 functions that stage faults and survive by name were compared as syntax trees: 239 are equal, and the diffs of the other 62 were read. No draw, time or limit differs. `keepers` and `movers` are unchanged, and CI runs the same seven pods with the same flags.
- **The soak's rules.** All 86 are among the 96, and the timed ones are the same. Of the 47 functions that the table calls unchanged, 44 have the same bodies. The other three leave their failed waits to `judge`, and one also passes over the audit's restores, which note no doubts.
- **The audit's rules.** About 20 of the 29 were read beside their successors, and none has lost a case. All 312 tests of the rules pass.

## The product's other changes

No race, loss or wrong answer was found in these.

| Change | What was checked |
|---|---|
| Views side by side (d0e7da95) | The threads write only one group's table, index, drawn candidates, effort and pages. They read the layout and the step's fixed time, and the Node waits for them. The record counts as in flight until its work and its end have both run, in one step, so nobody sees half of it. A term that ends first drops the work |
| A returning daemon's shards (c1523546) | The server only counts as doubtful, only while it has no shard in the group, and only until the next seal. Its daemon could hear nothing sooner |
| The claim of a drained member | It is fenced by its token, as any claim is, and ends once the set has a member in service |
| Operators' last changes (679763e1) | A version never returns without a loss, and a loss clears the list. So no new request passes for an old one |
| The block device's wakings and reads of sockets | Each skipped read is followed by an event, and a job that hangs delays the others by one turn |

## Not read

- The tests that were only added, but for those that bound an exception above.
- Of the merge: `pod.py`, `recorder.py`, the two loads' clients, the doctored records, `audit/elsewhere`, and the audit's other nine rules. The comparison on 40,000 random records was not repeated.
- The changes of `src/cli`, but for the steps of a replacement. The token files of the C and Python libraries, the tools that take timings, and the reworded documents.
- The scripts of the last check, but for the later edits of `check` and `judge.py`.
- The changes of the router, the caches and the packet shares were read only for a loss or a wrong answer, and not for their timing.
