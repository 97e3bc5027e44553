# Making the promise check believable

A model that wrote none of the system ran [the promise check](../../tests/promise-check/README.md) on the programs of d52a506d, mended its false alarms, and planted breaches.
No record shows two values for an instance, a lost decision, or one token in two runs. Nobody else has read these changes to the check.

## The runs

All had disk durability, on 32 shared cores.

| Seed | Pod | Acts | Calls | Result |
|---|---|---|---|---|
| 951001 | 5 servers, archives | 20 | 130,980 | **`progress`, three times.** Not read back |
| 951002 | 7 servers, Serve, 3 candidates | 13 | 44,849 | **Five rules, from one cause** |
| 951002, with the mended check and two more kinds of act | The same | 12 | 52,905 | Held |
| 951001, with the mended check and chosen acts | 5 servers, archives | 8 | 39,514 | Held, also under both acts with old copies |
| 951005 | 16 servers, Serve, TLS, 3 candidates | 18 | 58,652 | **`recovery_keeps`, `drops_need_a_takeover`** |

| Breach | At fault |
|---|---|
| One memory's clock was 30 s ahead, and recovered groups waited for over 30 s | **The system.** It is [a known bug](../bugs/one-fast-clock-prolongs-a-recovery.md), whose fix in 3d507ab7 these programs lack. The run was not repeated with that fix |
| A shard whose only candidate was drained had no primary, twice | The rule. A drained server now gains no shard, even as the last resort |
| Daemons dropped copies of shards that they had not taken over | The load. A server's very first run may now do that at version 0 |
| In 951005, an operator's list dropped a copy that the daemon had also called out of sync | The rule. The record holds under its replacement |
| In `leaders_among_old_copies`, four groups went on, and no process logged `memory_went_back` | **Probably the system. Open, and seen once.** They were just the groups on the copy that started first, and all their history read back. That fits a refill, which the manual says is logged |

## Changes to the check

| Rule or act | Change | Is it as strict? |
|---|---|---|
| `progress` | It asks for no primary if every live candidate has a drain that exited with 0 | What it no longer demands, `drained_gain_nothing` now forbids. That rule had excused shards with sets or one candidate |
| `--serve` | Every daemon starts a second run before the first act, and first runs drop nothing | No rule changed. But no record tested the first run's exception, so [this was replaced](#first-runs) |
| `drops_need_a_takeover` | A set that equals the operator's newest list is no drop | Yes. An older list excuses nothing |
| `restart_moves_nothing` | Clients' tags must stay too | Stricter |
| `rival_drains` | Every set is widened, and rivals share shards. If none passes, one without a last copy must pass alone. Failed drains are taken back before the others are stopped | Stricter. With `--examples` no set is widened, since none is narrowed |
| `drains_spare_a_copy` | New. `drained_can_stop` owed nothing to a shard whose copies had all been stopped | |
| `releases_end_the_wait`, `late_releases_move_nothing` | New, for the rest of D173. Daemons now answer some requests with an old token | |
| `later_requests_count` | New, for the order in D174 | |
| `set_shards_are_not_new` | New, for `is_new` | |

`copies_that_rejoined_stay`, the window of `restart_moves_nothing` and the race of `old_copies` had [already been replaced, and read by another](0.4.0-release-changed-rules.md).
`make test` now runs the self-test, which has 144 doctored records. [The audit's false alarm](../bugs/audit-misses-a-failover-told-in-part.md) is mended too.

## Planted breaches

Seed 951003 ran on a real pod, with a copy of the check whose clients sent one thing and recorded another. The programs were unchanged.

| Planted | Caught by | Breaches |
|---|---|---|
| A copy is dropped, and no request is recorded | `copies_that_rejoined_stay`, `sets_in_order` | 27, 95 |
| A drop that follows a change is not sent | `later_requests_count` | 14 |
| Releases are not sent | `releases_end_the_wait` | 14 shards of 14 |
| A late release has the present token | `late_releases_move_nothing` | 19 |
| Two rival drains are forced | `drains_spare_a_copy` | 4 |
| The restart is ended as soon as it is announced | `restart_moves_nothing` | 50 |

Nothing was planted for `old_copies`.

## First runs

Another model let first runs drop copies again. Nobody else has read that change.
Half of the daemons begin the acts in their first run. Each of those drops one server's copies, since otherwise no shard would be left with a candidate to fail over to.

`needs_no_takeover` excuses a drop only if all of the guide's conditions hold. Six doctored records each break one: a second run, version 1, a loss, a restarted process, an added server, and failover at the tick.
`has_its_turn` owes nothing to a server that such a drop was seen to take out.

| Seed, with 7 servers and 3 candidates | Calls | Faults | Result |
|---|---|---|---|
| 951002 | 31,985 | 109 | **`sets_in_order`** |
| 951006, which played no act by a slip | 866 | 10 | **`sets_in_order`** |
| 951002, with proposals that follow the sets | 40,550 | 118 | Held |
| 951006, with a recovery, drains, hand-overs and lists | 27,329 | 48 | Held, under the final rules |

The new rule caused both breaches. In the first, an `OutOfSync` was sent 79 ms before its daemon read a `GAINED`, and covered that shard, as the exception allows.
Such a crossing is now excused for a second, or while the process or daemon stood still, and only within the exception. Both records hold when judged again. Doctored ones, with an older request or a second run, fail.

## What is left of 0.4.0's weak checks

| Row | Weakness | Done | Left |
|---|---|---|---|
| F3 | Half of the promise check's runs did not pass | Each breach above has a cause, but for one | The missing `memory_went_back`. A run on the final programs |
| F4 | Three false alarms | [Replaced, and read by another](0.4.0-release-changed-rules.md). Two have caught planted breaches | Nothing was planted for `old_copies` |
| F6 | The block device's random faults needed an operator | [The test gives the documented word](../bugs/random-block-faults-can-need-an-operator.md), another stages that state, and a second reader accepted it | Nothing. The wait itself is by design |
| F9 | Promises with no check from outside | D173, D174 and drains have rules, which caught planted breaches. First runs drop drawn candidates | This check has no upgrade, no pod without sets or of over 48 servers, and judges no speed. No run above had memory durability |
| F11 | The audit's false alarm at an unheard failover | [Mended](../bugs/audit-misses-a-failover-told-in-part.md), and accepted by a second reader | Only doctored records have shown that case |
| F13 | Fixes with unproved causes | [A daemon's states](../bugs/daemons-former-state-returns.md) are ordered by a count, with two unit tests. That replaced the code of ec197559 | Neither failure kept a trace, so neither cause can be proved. No lasting test was found for [the kept detours](../bugs/move-in-a-cut-pod-drops-every-detour.md), or for a hedge's third server |

## A tester's rule for `is_new`

A checker outside the project had the rule `births_rise`: no later version of a shard is new. Lists now raise versions, so its author let any version be new if `born` is 0.
That is **too wide**, since it also passes a shard that is new again after its primary has set it. A data path may take such a shard for blank. `set_shards_are_not_new` checks that.

Its author then changed three rules. These verdicts come from reading them.

| Rule | As strict? |
|---|---|
| `births_rise`: a later version may be new only if it is an operator's list, and follows a new one or version 0 | Stricter than the wide rule |
| `lists_are_linearizable` is added | Stricter, since nothing had ordered lists that raise versions. It passes over every group that ever has a loss |
| `tables_keep_up` passes over a group whose first shard is deleted | **No.** The old rule was wrong there, but a table may now stall in that group unseen. It should look at a shard that exists |

## The promises, beside those of 0.4.0

`docs/promises.md` became [tests/promises.md](../../tests/promises.md) with every row. Two are worded differently: a process now keeps its watermarks on disk, and one measured figure became a link.

The shorter manual had dropped 14 statements, which are back. They concern deadlines, learning of new servers, naming the pod, certificates' ends, a backup's name, logs that are cut short, archived copies,
shards added after a loss, announced restarts, bad addresses, a taken `ram_dir`, the end of a rebalance, the input of `tenure shards`, and the `--out` of `replace`.

These promises are narrower in the product, so no wording can restore them:

| Promise | Today |
|---|---|
| Only the present run, at its own process, changes a set, and no two runs share a token (D42, D23) | [An interim primary](../bugs/volume-with-no-process-at-home-cannot-fail-over.md) changes it through any process and in no run, and two may have one token. Both lists still state the promise without that exception |
| A dead client's write never replaces its successor's | The known limits now have an exception, which 0.4.0 did not state |
| A minority of wrong clocks moves the time neither way (D74) | [The lag under one slow clock](../bugs/slow-clock-keeps-a-group-behind-after-an-outage.md) was an open bug, and is now a limit with no fix |
| A shard that is not released moves after 1 s (D173) | After five timeouts or two epochs, if those are longer |
| Every shard with a live candidate gets a primary (D25) | Not if all of those are drained. The changelog says so |
| `OutOfSync` covers every shard that was gained (D172) | Only those that were taken over. The changelog says so |
