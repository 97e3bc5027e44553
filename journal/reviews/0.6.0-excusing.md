# An attempt to break excusing

A model that wrote none of the code listed what the documents promise about [excusing](../../docs/protocol.md#excusing-the-dead), and checked a record of real programs against each promise.
It found no fault in the pod. It found two rules missing from the guide, and one error in the simulator's oracle. All three are mended.

## The promises

[`keepers`](../../tests/promise-check/keepers/README.md) runs a replicated store that follows the guide, on the Python and the C library. Its rules are in `verdict.py`.

| Promise | Rule | Verdict |
|---|---|---|
| One version of a set has one value, for every daemon and every reader | `one_set_for_a_version` | Held |
| No two runs get one token, and a token's epoch names that server when it is read later | `no_token_twice`, `tokens_are_the_pods` | Held |
| Events come in order, in columns too | `events_in_order` | Held |
| A token comes with no older set than its predecessor had, and no primary hears of a set made after its tenure | `sets_rise_with_tokens`, `no_set_of_a_successor` | Held |
| An excusal only takes servers out, keeps their order, and leaves `min_copies` | `excusals_leave_enough` | Held |
| Every daemon that stays keeps its sets | `excusals_leave_only_keepers` | Held, with 2 s of slack after a daemon's restart |
| A set in doubt is left alone, and a new set stays new | `excusals_keep_marks` | Held |
| Nobody is excused in an announced restart | `nobody_is_excused_in_a_restart` | Held |
| A server that dies leaves the sets unasked | `dead_copies_are_excused` | Held |
| Every daemon ends with exactly the pod's tenures and sets, every change is answered, and sets grow back | `daemons_agree_with_the_pod` | Held, except in three starved runs |
| A store that keeps the rules loses no answered write, and no answer goes back | `no_write_is_lost`, `no_answer_goes_back` | Held |
| Only servers that died within a second are excused. One member that stays is surely alive. No value decided at once names the dead | None | Left to the simulator, since the record does not have the views |
| Nobody is excused with `failover = "tick"` or `sets = false`, or while daemons are awaited. Growth is paced | None | Not checked |

Thirteen doctored records, for twelve of the rules, were each caught. No planted bug was tried on real programs.

## What ran

The acts kill, pause and cut processes, memories, daemons and leaders, and give daemons blank and old disks. They also drain, replace, add and remove servers, change lists, create and delete shards,
propose at once, rebalance, announce restarts and recover groups. Checkpoints came by themselves and were not counted. No pod was large enough for fan-out caches.

Ten runs went to their end. They had 157,185 gains, 100,906 sets that only an excusal can have made, and 391,083 answers of the store. The last three repeat the check after the last change to excusing.

| Seed | Code | Servers | Shards | `min_copies` | Runs without `keeps_sets` | Result |
|---:|---|---:|---:|---:|---:|---|
| 13 | 519bc8b8 | 16 | 4,000 | 2 | 30% | Held |
| 14 | 519bc8b8 | 8 | 240 | 1 | 25% | Held, with epochs of 1 s |
| 15 | 519bc8b8 | 8 | 240 | 1 | 0 | A false alarm: the rule did not know that `tenure resume` had ended the doubt |
| 21 | 519bc8b8 | 8 | 240 | 2 | 0 | A false alarm: the rule had counted a removed server as a copy that stays |
| 22 | 519bc8b8 | 24 | 20,000 | 1 | 0 | Held, with failback |
| 23 | 519bc8b8 | 8 | 240 | 1 | 20% | Held, with epochs of 50 ms |
| 34 | a534d0c4 | 8 | 240 | 1 | 0 | Held |
| 41 | d4c38a8f | 8 | 240 | 2 | 20% | Held |
| 42 | d4c38a8f | 8 | 240 | 1 | 0 | Held, with failback |
| 43 | d4c38a8f | 8 | 240 | 2 | 0 | Held |

Five more did not finish:

- **Seeds 11 and 12** stopped at a replacement, which the pod rightly refused because the server had a shard's last copy. The daemons did not yet top up the sets of shards without data. No rule was broken until then, but the data was not read back.
- **Seeds 31, 32 and 33,** on a534d0c4, never came to rest at their start, and so broke `daemons_agree_with_the_pod`. The machine's load rose above 300 on 32 cores. The one log that was read has verdicts of `daemon_late`, and one daemon read its events 40 s late.
  Seed 34 has the settings of 33, and held once the load had fallen. The pods of 12 and 24 servers were not run again, so pods above 8 servers were checked only on 519bc8b8.

The rule that tells excusals from other changes was corrected twice. A replacement may raise a version without changing the set. A late reader's own `OutOfSync` may lie long before the set that it made.
The numbers above are from the corrected rule.

The simulator ran seeds 910000 to 915999 of `excusals` on 519bc8b8, and one failed.

## What was found

**The guide lacked two rules of the model,** although it says that the model checks its five. The model loses a write unless a primary reads the set between fencing a copy and filling it (`fill_reads_set`).
Only the block device's design said so. A shard can also stop unless a blank copy gets its stamp before the set is changed to it (`stamps_blank_first`). Both are now in the guide.
The store here has the second. In place of the first it asks all members, after the fence, whether they still obey.

**Seed 912085 failed with "resumes with candidates that it never had".** The oracle was wrong. A recovery met a real hole, wrote its checkpoint to three buffers, and was cut short when a fourth disk came back with the missing record.
The next recovery went on from that checkpoint, whose set was right, in doubt, and two versions lower for the two derived changes after the hole. The oracle looked for holes only when the last try was decided, and saw none.
It now notes them at every try at that position, and does not count a disk that has been exchanged since. It allows nothing else that it did not before, but nobody else has read this change.
`ExcusalSeeds.ARecoveryMayGoOnFromTheCheckpointOfAnEarlierTry` has the seed. After the change, 400 seeds of `excusals`, 200 of `forks` and 100 of `rollbacks` passed.

## The changed tests

| Test or rule | Verdict |
|---|---|
| `tenure_pages_test.cc` | Stricter. It compared two sizes, and now demands the page's content. The bound on a frame uses the largest real index in place of `UINT32_MAX`, which is right for the new encoding |
| Both `tenures_test.cc` | As strict. The news and the assertions are the same |
| `candidate_store_test.cc` | As strict. 17 is now the first value above the flags that is no source |
| `complain_of_strays` | Looser, by the rule that the pod gained in 68bc0654. It takes the exemption from the product's own fold, so it would share an error in `dropped_from`. Only a unit test demands that such a shard stays |
| The bench's resharder | Slightly looser. It takes `CONFLICT` at version 1 for its own change, and does not compare the servers. That is right only while nothing else changes those sets. An excusal also makes version 1, and no check was found that keeps `drop_candidates` from daemons that keep their sets. It is a driver, and judges nothing |
| The simulator's operator | Looser, because the promise changed. The old condition is kept. The new one counts a cell's servers, and does not ask whether the removal waits for them. So it would hide another cause of a stuck removal that an undrain happens to clear |
| `note_whole_copy` in `Auditor::excuse` | A correction. A first run that gained a shard at version 0 needs no takeover, and the pod keeps that when the set only shrinks. The run's own copy has still missed nothing. The oracle notes the exemption just before a version leaves 0, and an excusal is a new way to leave it |

That last call also exempts a tenure that begins in the excusing view, which the pod does not. A trial without that surplus passed seeds 1 to 1,500, so it hides nothing there.
The first failure could not be seen again: without the call, seed 50 and seeds 1 to 400 pass on 519bc8b8. So none of those seeds needs the call now.

## A second reading

A model that wrote neither change read two of them. 3ce3d585 excuses only records that no member had when a recovery was tried at that very position, which a later try may rightly inherit.
40a1b272 only keeps more shards in doubt after a recovery. Nobody else has read the new order in `tests/pod/scripts/runs.txt`, the copy that `writer_rules.violations` now takes, or `test_power_cuts.py`.
