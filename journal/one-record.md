# One record of the promises

**Problem.** `tests/outside` (the audit) and `tests/promise-check` (now called the soak) were written apart, on purpose, and each had a pod harness, a record, clients and rules.
No earlier change had joined any part of them. A rule that was tightened on one side stayed loose on the other, and each change of the API had to be made twice.

| | The audit | The soak | Now |
|---|---|---|---|
| Pod harness | 212 lines | 294 lines | `pod.py` |
| Record | 192 lines | 291 lines | `record.py` |
| Requests, and how answers are noted | In its clients | In its clients | `recorder.py` |
| Rules | 29 | 86 | 96, in `rules/` |
| Acts | 43 | 66 | All, in `audit/` and `soak/` |
| Doctored records | 92 | 153 | All, in `doctored/` |

## Options

| Option | Verdict |
|---|---|
| Keep the soak, and write the audit's acts for it | The audit's acts would meet another load, another timeout and other draws from their seeds. That changes the tests that CI runs |
| Keep both sets of rules, and convert one record into the other | No less to carry, and no rule gets stricter |
| One kind of client for both | The audit's clients run on asyncio and the soak's on threads, with other deadlines and options of gRPC. A change of either changes the timing of every fault |
| **One harness, record, recorder and set of rules, under two loads** | Chosen |

**What is still there twice.** Each load has its own way to wait for answers (`clients.py`) and for the pod (`stage.py`). Acts of the same name, such as `storm`, differ in their draws and times, so both stay.
Seven rules judge only the soak, since they need the kind of each fault or a pod that makes no needless failover. Six more places in `rules/` ask which load made the record, and the table below gives each.
`volumes`, `keepers` and `movers` use the harness, but record data and not calls, so they keep their own rules.

## Faults

Every act keeps its name, its draws, its times and its place in the order from which a seed draws.

| Was in | Is in | Acts |
|---|---|---|
| `outside/acts.py` | `audit/acts.py` | `lone_survivor`, `stale_leaders`, `leader_cut_off`, `memory_links_cut`, `messages_split`, `cell_unheard`, `deposed_with_a_minority`, `first_cell_lost`, `rescuer_paused`, `machine_stands_still`, `leader_oversleeps`, `stuttering_start`, `restart_unseen`, `shards_go_home`, `guests_removed`, `flood`, `backup_under_fire`, `no_majority`, `one_copy_left`, `false_majority`, `every_disk_replaced`, `torn_writes`, `blackout`, `witnesses_lost`, `late_and_early`, `wrong_from_the_start`, `storm`; and `cuts_cross` when it is named |
| `outside/lasting.py` | `audit/lasting.py` | `slow_disks`, `hosts_hang`, `full_disks`, `one_never_returns`, `bare_majority_returns`, `leaders_keep_changing`, `clocks_wrong_by_an_hour`; and last `log_ahead` |
| `outside/daemons.py` | `audit/daemons.py` | `cold_start`, `most_hang`, `most_leave`, `only_servers_without_daemons_can_lead`, `one_restarts` |
| `outside/hops.py`, `recovery.py` | The same names in `audit/` | `hops`, `too_much_lost` |
| `outside/narrowing.py`, `restore.py`, `stage.py` | The same names in `audit/` | The rivals that change sets, the restore, and the sweeps |
| `outside/volumes.py`, `blocks.py` | `volumes/run`, `volumes/blocks.py` | The block device's storm, and its rule |
| `outside/elsewhere.py`, `planted.py` | `audit/elsewhere`, `audit/planted` | Faults that are made by hand, with the rules `takes_moves` and `history_is_read`; the planted bugs |
| `promise-check/nemeses.py` | `soak/nemeses.py` | `calm`, `majority`, `lone_survivor`, `lone_fresh`, `quick_restart`, `stale_leaders`, `stuck_loops`, `no_majority`, `false_majority`, `first_folders`, `amnesia`, `torn_writes`, `cuts`, `slow_disks`, `put_off`, `hang`, `replaced`, `blackout`, `power_cut`, `vouch`, `power_cut_by_default`, `old_minority`, `clocks`, `suspended`, `log_ahead` |
| `promise-check/nemeses.py` | `soak/operations.py` | `grow`, `reshard`, `rolling_restart`, `daemons`, `clones`, `replace_server` |
| `promise-check/nemeses.py` | `soak/storms.py` | `pile_up`, `grow_in_storms`, `power_storm`, `storm` |
| `promise-check/disks.py` | `soak/disks.py` | `few_bad_disks`, `files_vanish`, `absent_in_many_ways`, `all_disks_fail`, `full_disks`, `power_cut_and_a_bad_disk`, `full_disks_and_archives`, `archives` |
| `promise-check/disasters.py` | `soak/disasters.py` | `recovery`, `old_copies`, `leaders_among_old_copies`, `backups` |
| `promise-check/changes.py` | `soak/changes.py` | `relist`, `last_copies`, `replace_while_it_runs`, `replacement_called_off` |
| `promise-check/callers.py` | `soak/callers.py` | `late_changes`, `rival_runs`, `flood`, `new_authority`, `keys` |
| `promise-check/shards.py` | `soak/shards.py` | `come_and_go` |
| `promise-check/maintenance.py` | `soak/maintenance.py` | `rival_drains`, `announced_restart` |
| `promise-check/paths.py` | `soak/paths.py` | `broken_paths` |
| `promise-check/zones.py` | `soak/zones.py` | `feed_dies` |
| `promise-check/examples.py` | `soak/examples.py` | `rival_daemons` |
| `promise-check/serving.py` | `soak/serving.py` | `broken_streams`, `hand_overs`, `lists_reach_daemons`, `requests_in_order` |
| `promise-check/nemeses.py`, `disasters.py` | `soak/stage.py`, `soak/disasters.py` | The backdrops, the last read of all history, and the restore |
| `promise-check/keepers`, `movers` | Where they were | Unchanged |

Where the two harnesses did a thing in different ways, both ways stay unless the effect is the same.

| Harm | The audit | The soak |
|---|---|---|
| Kill, pause | `kill`, `pause`: a program that had crashed is still reported | `strike` |
| Start again | `bring_back`: wakes the paused first | `revive`: in the order given |
| Rot | `"scrambled"`, which it called corrupt: 1 to 20 bytes of 70% of the files | `"corrupt"`: 0 to 6 bytes of each file |
| A full disk | `fill_disks`: 4,096 bytes | `spoil`: 1 byte |
| An old copy | `back_up` pauses the memory, and now copies with the soak's `cp -a` | `save_copy` |
| The end | `shut_down`, by `tenure down` | `stop`, by signals |

## The audit's rules

| Was | Is | Which was stricter, and what is kept |
|---|---|---|
| `one_value` | `one_value`, `watch_complete` | A watch with no filter says that what it leaves out is unchanged. Those values now count in the soak too, and a clash with one is reported by `watch_complete` |
| `proposed` | `proposed`, `refused_never_wins` | From the audit: a lost tag, a tagged value that nobody proposed though the one before is unknown, and a narrowed shard's primary. From the soak: the first epoch after a loss goes on from no primary |
| `has_its_turn` | `has_its_turn` | Both cases: proposals that a leader held, and those sent in a steady time |
| `never_stale` | `never_undecided`, `newest_is_fresh` | The audit's: a seal also counts if an answer or a status only implies it |
| `early_reads_never_stale` | `early_is_fresh` | They were the same |
| `kept` | `kept` | Both: every instance through a sweep's epoch, and every one that anyone was told of. Only a recovery that was done before the sweep excuses |
| `kept_for_lone_reads` | The same name | The soak makes no such reads |
| `progress` | `progress` | One `Demand`. The audit's is still judged from the calls of the servers that it names, with its dead tags |
| `no_guess` | `no_guess` | From the audit: failovers, implied seals, and a value that anyone saw decided. From the soak: 5 ms in place of 250 for a seal that was told outright, unless the audit has made a clock wrong |
| `not_before_the_tick` | `not_before_the_tick` | The audit's 0.2 ms and implied seals. Under a wrong clock each load keeps its own limit: 250 ms in the audit, 5 ms in the soak. From the soak: no recovery excuses a seal that was told outright |
| `few_hops` | `two_hops` | The audit's: any three failovers, and not only three in a row |
| `clients_values_stay` | The same name | Now judges the soak too. `healthy_keep_shards` is stricter, but needs a pod that makes no needless failover |
| `watches_in_order` | `watch_order`, `watch_complete`, `well_formed` | The soak's: each resumed stream is held to its own start. From the audit: implied seals, and a first Settled must have a shard even if nobody else saw its value |
| `filters_miss_nothing` | `watch_complete` | Both: a known change that is left out, and a belief that differs from the truth |
| `filters_add_nothing` | `filter_adds_nothing` | The soak's, which also judges epoch 1 |
| `failovers_miss_nobody` | The same name | It counts keepalives, which only `--hops` notes. `failover_reaches` counts seconds, and stays too |
| `failovers_bother_nobody` | `well_formed`, `filter_adds_nothing` | From the audit: a Failover names a server. **Which epochs may concern a filtered watch stays as each load had it:** the audit allows one more, and the soak allows those that a failover passed over. Neither contains the other |
| `nobody_is_fenced_out` | The same name | Now judges the soak too |
| `watches_keep_up` | `watch_keeps_up` | Both |
| `candidates_in_order` | `sets_in_order` | From the soak: a set is asked for before it is told. From the audit: no version is decided twice. The soak repeats its requests, so there that goes by the first try |
| `only_primaries_narrow` | `only_primaries_set` | The soak's, for which a Failover or an early read also ends a tenure, with the audit's implied seals |
| `stale_copies_gain_nothing` | The same name | Now judges the soak too, for the shards that the pod began with. `dropped_gain_nothing` goes by other evidence, and now judges the audit too |
| `coming_primaries_stay` | The same name | Now judges the soak too, by a request's first try |
| `restored_faithfully` | `restored` | Both. The leap of a year and implied seals now bind the soak. A value that the original never gave is still a breach only in the audit, which reads all of them from it |
| `answers_well_formed` | `well_formed`, `good_requests_are_taken`, `watch_keeps_up` | From the audit: the codes with which a call may fail. From the soak: `DATA_LOSS` only for a watch that has yet to pass the loss |
| `refusals_have_cause` | `refusal_has_cause` | The soak's, which also judges narrowed shards. That a far epoch is not refused even for a non-candidate is still judged only in the soak |
| `losses_are_owned` | The same name, and `recovery_keeps` | Both now judge both loads |
| `status_is_sound` | The same name, and `few_accessors` | The soak now records whole statuses |
| `no_mishap` | `no_crash`, `heals`, `changes_finish`, `backups_succeed`, `progress`, `recovery_keeps`, `withheld_after_a_loss`, `restart_renews`, `well_formed`, `floods_are_pushed_back`, `cold_start_is_shared` | Each mishap is a failed `Wait` of the rule that it concerns. The last two names are new. A Failover in a pod that is set to ticks is `well_formed` |

The sixth place that asks for the load is in `seals.py`. In the audit a client's value that is carried into the next epoch implies a seal. In the soak a Failover may carry it too.

## The soak's rules

Each keeps its name and its promises, and `TIMED` is the same set. All but the seven that are marked now judge the audit too, as far as its record has cases for them.
A failed `Wait` now breaks its rule in `judge`, so the rules that did nothing else are a table in `registry.py`.

| File in `rules/` | Merged with one of the audit's, as above | As they were |
|---|---|---|
| `calls.py` | `well_formed`, `refusal_has_cause`, `has_its_turn` | `good_requests_are_taken`, `deadline_brings_answers`, `refused_never_wins`, `answered` (soak only), `calls_return` |
| `health.py` | `progress`, `few_accessors` | `broken_paths_are_named`, `good_paths_pass` |
| `losses.py` | `recovery_keeps`, `restored` | `doubt_is_told`, `withheld_after_a_loss` |
| `moves.py` | `two_hops` | `names_the_living` (soak only), `restart_renews` (soak only), `healthy_keep_shards` (soak only), `home_by_64ths` (soak only), `drained_gain_nothing`, `drains_spare_a_copy`, `restart_moves_nothing`, `added_shards` |
| `registry.py` |  | `heals`, `clones_are_dismissed`, `changes_finish`, `no_zone_has_a_majority`, `no_crash`, `daemons_hear_of_lists`, `daemons_hold_tenures`, `only_runs_set`, `drained_can_stop`, `drained_keep_places`, `library_is_served`, `bad_disks_hide_nothing`, `named_after_a_loss`, `asks_the_operator`, `backups_succeed`, `changes_happen_once`, `roles_hold` |
| `runs.py` |  | `runs_share_nothing`, `tables_share_no_token`, `served_tokens`, `replaced_runs_set_nothing`, `runs_are_remembered`, `old_runs_end` |
| `serve.py` |  | `events_in_order`, `served_sets_are_true`, `copies_that_rejoined_stay`, `drops_need_a_takeover`, `hand_overs_ask_first`, `late_releases_move_nothing`, `releases_end_the_wait`, `later_requests_count` |
| `sets.py` | `sets_in_order`, `only_primaries_set` | `set_shards_are_not_new`, `dropped_gain_nothing`, `lists_bind`, `last_copy_stays`, `removed_gain_nothing`, `deposed_has_cause` (soak only) |
| `shards.py` |  | `one_shard_for_each_request`, `one_shard_for_each_number`, `deleted_shards_are_gone` |
| `tables.py` |  | `table_is_true`, `table_never_goes_back`, `table_tokens`, `table_hears_every_tenure`, `table_is_current`, `coming_epoch_is_open` |
| `values.py` | `one_value`, `proposed`, `kept`, `never_undecided`, `newest_is_fresh`, `early_is_fresh`, `no_guess`, `not_before_the_tick` |  |
| `watches.py` | `watch_order`, `watch_complete`, `filter_adds_nothing`, `watch_keeps_up` | `failover_reaches` (soak only) |

## How it was checked

- **The old doctored records, unchanged,** were converted and given to the new rules. That found one rule that had become looser: `stale_copies_gain_nothing` looked only at shards that are marked as narrowed.
- **Random records.** Each side's sound record was changed in one to three random ways, and judged by its old rules and by the new. That found a second: `proposed` passed over a value that equals the one before, though it was seen before its proposal.
  After both were mended, 40,000 records gave 30,828 that the old rules refused, and the new rules refused every one. They also refused 898 that the old rules had passed. Records in which two of the audit's proposals share a tag were left out, since it makes none.
- **Real records of the old programs** were converted too. Four of the audit passed, and took 19.6 s of CPU to judge in place of 27.4 s. Of the soak's two, one gave a false alarm: see the wrong guess below.

**The doctored records that changed.** Six now break a second rule as well, and name it. In the soak's `recovered`, every epoch that was given up now reads as UNAVAILABLE, as `losses_are_owned` requires, and not only epoch 5.
Its `restored` now leaps a year. No other record changed but in its form.

**A wrong guess.** The audit takes a client's value in an epoch for which nobody proposed it as proof of a seal. That was first applied to the soak too, outside announced restarts.
But with daemons on Serve, a Failover gave a narrowed shard its old primary and tag ahead of the tick, which the soak's rules have always allowed.

## Acts that had fallen behind the product

Some acts of the soak still expected the answers of 0.5.0. They failed after the merge for reasons that it had not touched, and the first two were also run before it, and failed alike. They were mended in a later commit.

| Act | Why it failed | Now |
|---|---|---|
| `rival_runs`, and `last_copies` for the same reason | A removal waits for a daemon to fill the new homes, and these pods have none | The last removal is tried for 4 s at a time, within the same 30 s. The operator adds `--force` only after the command has said that it waits for a fill |
| `relist` | New homes no longer change a set once a daemon has begun | It shrinks the sets five times with `tenure shards --force`, down to no fewer than three servers. `lists_bind` is unchanged. A shrink adds no server, so no round does that any more |
| `rival_drains` | A drain must leave `min_copies`, and the act expected one that left one copy to pass | Sets get one or two more members than `min_copies`. `drains_spare_a_copy` asks for `min_copies` in place of one, and for added shards too |
| `lists_reach_daemons` | It asked for an event's homes, which the record lacked | The record has them |

A run of 57 acts then showed a gap in `sets_in_order` and `refusal_has_cause`. They knew that a replacement takes its server out of a set that a primary had asked for, but not out of one that an earlier replacement had left. They now follow such a chain.

**Two findings in which the documents were wrong.** Two runs each broke one rule. In both, the product did what it was built to do, and the documents had left that case out. The rules followed the documents.

| Rule | Run | What was seen | Why it is right | What the rule now allows |
|---|---|---|---|---|
| `table_is_current` | `--servers 7 --seed 2 --archive`, in `vouch` | A bare majority came back from a power cut, and one memory host's clock was an hour behind. For 0.8 s, tables of both libraries answered from epochs that were about 3.4 s old | Two groups settled at full pace, 17 epochs behind the rest, as Status shows. All 120 answers had the newest epoch that any watch had been told. `lag_of` excuses that delay on purpose. In the outage before it, the tables stopped answering 2.4 s after their last tick | If an epoch was first told to anyone while a memory host's clock was skewed, its age counts from then, and not from its tick. The bound is the same |
| `sets_in_order` | `--seed 12`, in `replace_server` | A forced replacement took the only member of two sets. The new primary's first change of each kept that member and added others. It was told that the version had risen, with the same set. The next try was decided | An only copy cannot be evicted, so the set still names the blank machine. A list that puts others beside it says that their copies are alike, and may have been formed before the replacement. Deciding it would let a blank machine pass for one of several good copies. `vouches_for` has this case on purpose | A version may rise with the same set if that set has one member, which was replaced, and a list keeps it beside others |

Both records now pass. Seven doctored records, each just outside one of the two exceptions, still break the rules. The API's documents state both cases.
