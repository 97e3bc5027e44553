# A check of homes, resets and resigning on real pods

This check is independent of the code that it judges. It used [movers](../../tests/promise-check/movers/README.md) on local pods of 8 servers, on a busy machine.
The programs were those of main between 5994d82d and 3888e2eb, or working builds close to them, and two builds of the branch with new ids. Later commits were not run.

## The promises

| Promise | From | Outcome |
|---|---|---|
| A store that follows the rules loses no acknowledged write, and no read goes back | The guide, the replica library | Held, but for findings 1 and 4 |
| A version names one set, a token one tenure, and events come in order | The guide | Held |
| Only a primary adds a server to a set | Shards | Held, but for finding 1. Not judged on the library, whose requests are not noted |
| A shard has the homes of the last command that succeeded, or of a later one that was killed. Its primary hears of them | Shards | Held |
| A shrink gives up no write | Shards | **Broken:** finding 1 |
| A reset ends the tenure, and makes the set new | Shards | **Broken** in one race: finding 3 |
| After resignations, each shard is served again once the disks are well | The guide | Held. The order of takers was not judged |
| Sets grow again after every fault | The changelog | Held, with 96 shards |
| A decided value never changes, across checkpoints and takeovers | README | Held |
| What 0.5.0 stored opens whole, and its daemons stay safe | Maintenance, the changelog | Held |
| Removing a server that is gone ends the wait for it | The replica library | **Broken:** findings 2 and 5 |
| A forced replacement gives up only what that server alone has | The command, with new ids | **Broken:** finding 4 |

## How much

- Eleven random runs of one to three minutes, with about 175,000 answers to clients and 3 million repeated reads of old epochs. Four ran on the replica library, and two began under 0.5.0.
  Their faults were kills, pauses, cuts, blank and old disks, recoveries, replacements, announced restarts, and commands that were killed.
- 34 deaths or pauses of all leaders in a pod of 120,000 shards, with 306,000 comparisons of homes, as many of sets, and 2.4 million of old reads.
- Two upgrades of 400 shards, each with lists, about 1,800 changes of sets, births, deaths and two replacements. Three more had no primary's change.

## Findings

Each has an act, which `run --seconds 0.01 --acts NAME` stages. Findings 2, 4 and 5 were shown with `--library`.

1. **A shrink can become a reset, and lose writes** (`shrink_to_a_server_that_was_just_dropped`). `tenure shards 7=3 --force` is a shrink while 3 is a member. If 3 was dropped a moment before, the same words reset the set to its stale copy,
   and the command exits with 0. The cause is that `check_list` and `is_reset` infer a reset from the set. A reset should need `--reset`.
2. **Shards that are added after a removal never take a write** (`shards_added_after_a_removal`). The draw puts the removed id in the sets of 11 of 32 new shards, and a takeover of blank copies waits for all members. New homes change no set.
3. **A reset can be `DECIDED` and not done** (`reset_after_the_same_shrink`). `is_repeat` takes it for a repeat of a shrink to that server on the same version.
4. **With new ids, a forced replacement emptied shards that other servers had whole** (`forced_replacement_of_a_last_member`). It reset a last member's set to the blank machine, and the library filled the two surviving copies from that.
   With `min_copies = 2` those had every acknowledged write. Main never had this.
5. **A removed member is awaited for ever** (`removed_member_of_restarted_copies`). All daemons restart, and one machine is gone. The library says to remove it, but its id stays in the sets, and 39 of 96 shards wait on.
   A shrink to the other members does end the wait (`removed_member_and_a_shrink`).

Findings 1 and 3 have since been mended: a reset needs `--reset`, and the log records whether a shrink or a reset made a set. Findings 2 and 5 were that a removed server stayed in sets, which [is mended too](../moving-copies.md). Finding 4 concerned only the work on new ids, which is not in the product yet.

Rule 5 of the guide also lacks the exception for a new set that [rule 11](../copies.md) has. A daemon that follows the guide would wait for every server after a reset, and might go on from another copy than the one named. That is from reading, and was not run.

## Runs that failed through the check's own fault

None of these lost a write.

- The check's daemon ended a task when a shard's group was unavailable, since it expected an entry in `candidate_sets`.
- After a recovery the check did not restart the pod map's log, so later changes were rightly refused.
- A replacement was rightly refused while a takeover had kept only the drained server's copy. The act now undrains it first.
- A removal was rightly refused because its cell had become too small. The acts that remove servers can still meet this in a long run.
- `takeovers` first expected stand-ins to count as storage daemons. They begin no run, so the sets rightly followed the homes.
- Three upgrades ran out of time while 0.5.0 was still storing lists, and one run was given a library that was built for a sanitizer.

## Not checked

The C libraries' own interfaces, the block device, restores from backups, `max_fills`, zones, `sets = false`, power cuts, growths in a large pod, and the side-by-side replay under a race detector.
The recoveries kept two memories of five, so they gave up few records if any.
