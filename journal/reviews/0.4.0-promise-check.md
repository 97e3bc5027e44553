# The promise check of 0.4.0

A separate review, which wrote none of the system, ran [the check](../../tests/promise-check/README.md) against [the numbered promises](../../tests/promise-check/promises.md).
Each seed was new and ran once, with disk durability, on 32 cores at a load of 12 to 130.

**No run gave an instance two values, lost a decision beyond what a recovery showed, or took a last copy.** One run broke timed promises, and is not fully traced.

| Commit | Seed | Servers | Acts | Calls | Faults | Result |
|---|---|---|---|---|---|---|
| 55f34a53 | 840101 | 5 | The old ones, until it stopped | 149,446 | 245 | Errors 1 and 2 |
| 55f34a53 | 840102 | 16 | The same | 169,740 | 517 | Errors 2 and 3 |
| 277cc834 | 840203, 840204 | 5, 16 | New ones, and losses | 104,415 | 249 | All held |
| 277cc834 | 840205 | 48 | Most | 122,708 | 1,025 | **D1, D8, D16** |
| 310360d8 | 840301, 840302 | 5, 16 | Changes of servers and shards | 199,309 | 605 | All held |
| 828f72de | 840401, 840402 | 5, 16 | Nearly all, with archives; or keepalive, TLS and going home | 365,800 | 1,035 | All held |
| 0979b28f | 840501 | 48 | Changes | 47,995 | 290 | All held |
| affa60e1 | 840601, 840602 | 5, 16 | Changes and losses | 158,827 | 429 | All held |
| affa60e1 | 840603 | 48 | Losses and changes | 51,142 | 301 | All held |
| fc95d5be | 840701 | 5 | Replacements | 17,263 | 25 | All held |

The block device, at 310360d8, with `least_copies` 1 and 2 (seeds 840303 and 840304): 1,268 faults, 264,690 blocks written, 600,341 read, none wrong.
Seeds 840201 and 840202 started no pod, for a syntax error in a new act.

## Breaches

**Seed 840205,** at a load of over 110. Two reads with deadlines of 0.5 s ran out with no answers (D16), which fits `stall-across-a-deadline-loses-the-answers`.
And 17 proposals with no deadline were `UNAVAILABLE` within 5 s, with every memory up (D1, D8). A server had just been added, and 36 processes' clocks set right by an hour.
All 48 groups then ran 0.5 to 2 s late, and a leader was deposed with no fault of its own. Its successor answered reads of three of its eight groups, but sealed nothing in them for 3 to 4 s.
That fits `overload-feeds-itself`, but the check's meter saw no stall, and the logs do not say why those three waited. Two later runs of 48, at a third of that load, showed nothing like it.

Three more were errors of the recorder:

1. `DEPOSED` with no cause (D45), also in seed 340739. A new run's watch was left out of the record if its process died before any news. It is now kept.
2. Shards that were added after a recovery had no primary. The documents say so, unless `tenure resume` has answered for their whole group, which takes `--force` where there are sets.
   The recorder now resumes them. It is a trap all the same: `tenure shards --total` succeeded at 55f34a53, however long after the loss, and only `tenure doctor` said what to do.
3. `power_cut_and_a_bad_disk` expected four of five to resume by themselves under the default `rollbacks`. It now vouches there, and is unchanged with `rollbacks = 1`.

## The changes to the checks since 6c51a194

| Change | Verdict |
|---|---|
| A far epoch is no cause for a refusal, in both checks. `answered` lets a far proposal be `UNAVAILABLE` | Stricter, and as the API now says |
| `answered` excused `DATA_LOSS` after any earlier restart; `deposed_has_cause` excused any run that was never served | Both were too wide. cec5d4a7 narrowed them, and added `runs_are_remembered`. Now sound |
| After a loss, `proposed` goes on from no primary; unread epochs excuse nothing; the audit expects no primaries | Stricter |
| `named_after_a_loss` no longer asks the pod to name primaries by itself | The promise was changed on purpose (D46). Its counterpart, `withheld_after_a_loss`, took any client's proposal and skipped restores. It now needs `lost_through`, and judges restored pods |
| Recoveries always give `--map-is-newest`, and restores `--after-epoch` | Weaker, since no refusal was seen. `asks_the_operator` is new. `--restart-map` without the word is still not tried |
| Sets go only to the primary's process, and the library's tables only look on | Weaker, since no table took a token. `rival_runs` is new, with `tables_share_no_token` and `only_runs_set` |
| Both checks state `rollbacks = 1`, and `volumes.py` states `least_copies = 1` | As strict as before, but no longer the defaults. `--rollbacks 2` gained `old_minority`, and `volumes.py` has `--least-copies` |
| `clones`, `files_vanish`, `old_copies`, and the return of a replaced machine | They only add |

Also new are the acts `relist`, `last_copies`, `replace_while_it_runs`, `replacement_called_off` and `first_folders`, and the rules `lists_bind`, `last_copy_stays`, `removed_gain_nothing` and `clones_are_dismissed`.
For shards whose lists change, `healthy_keep_shards` and `refusal_has_cause` take a list that leaves the server out as a cause. Each new rule and excuse has a doctored record. None was tried on a planted bug.

## Not checked

A pod without sets, or with memory durability; the first `tenure begin` of a pod from `init`; a storage daemon that calls from another machine; a clone with its original's IP address;
the removal of a first server, or of one that is down; two changes at once; upgrades; and every figure of speed.
