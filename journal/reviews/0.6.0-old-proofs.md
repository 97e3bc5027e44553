# The proofs of earlier defects, run against 0.6.0

The reviewers' proofs of earlier defects are 278 scripts. Each stages one fault on a real pod, and says that its defect is gone, that it is there, or that it cannot tell.
They were written for earlier releases, so many now stop before they reach their fault. This page accounts for each one that did not say "gone" with the programs of 1f99321b.

**No proof shows a loss of data that has come back.** One shows a loss that is a stated limit. One met [a new defect](#a-new-defect), which is mended.

| | Proofs |
|---|---|
| Gone, as written | 232 |
| Gone, [once adapted](#gone-once-adapted) | 36 |
| Gone in [a second run](#one-failure-is-not-explained), after its pod did not begin in the first | 1 |
| [Say "there"](#proofs-that-say-there), for a stated limit or a rule that has changed | 5 |
| [Cannot be staged](#proofs-that-cannot-be-staged) | 4 |

As written, 2 said "there", 43 could not tell, and 1 had not ended when the whole run's time was up.
The adapted copies were not run against the old programs, so nothing shows that each would still catch its defect.

## Gone once adapted

| Adaptation | Why | Proofs |
|---|---|---|
| Ask the pod for a volume's set | The block daemon no longer logs its sets | 16: `empty-copy-wipes-the-good-ones`, `failed-sync-leaves-a-stale-copy-in-sync`, `left-out-copy-passes-for-equal`, `dead-clients-write-undoes-the-next-clients`, `writes-of-a-host-that-lost-power-replace-its-successors`, `writes-before-an-orderly-disconnect-fail`, `stranger-owns-every-volume`, `volumes-stop-while-their-copies-live`, `one-slow-read-keeps-a-volume-in-doubt`, `slow-pod-stops-every-takeover-of-a-volume`, `hung-disk-blocks-the-daemons-port`, `failover-stops-writes-while-two-copies-live`, `reads-wait-behind-a-write-that-waits-for-a-second-copy`, `process-restart-stops-a-volume-whose-group-has-no-majority`, `gateway-cannot-list-its-volumes`, `gateway-with-a-larger-volume-hangs-in-silence` |
| The same, and the successor attaches anew | A connection cannot write once another has | 1: `dead-clients-write-replaces-a-rewritten-block` |
| Attach on a thread. The first two also ask the pod for the set | An opening waits for its volume | 3: `volume-goes-back-to-one-old-file`, `spared-file-is-wiped-once-the-volume-has-caught-up`, `waiting-volumes-use-up-the-ports-of-a-healthy-one` |
| Give `made_on_map` | A change of the map needs it | 5: `added-shard-is-called-vacant-and-refuses-its-candidate`, `blank-replacement-lets-a-removal-take-the-last-copy`, `planned-move-sends-no-release-over-a-cut`, `refused-by-an-old-map-and-then-wins`, `removal-takes-the-last-copy-in-sync` |
| Set `min_copies` to 1. The last also gives `made_on_map` | The default refuses the first drain | 3: `drained-server-gains-a-shard`, `removal-takes-the-copy-that-a-drain-counts-on`, `restore-forgets-drains-and-replacements` |
| Add `--reset` | `--force` alone only shrinks a set | 2: `default-tables-give-two-runs-one-token`, `total-cannot-pass-a-created-shard` |
| Shrink each set, and do not trade a member | An operator adds no server to a set | 1: `moving-shards-by-their-sets-stops-the-next-takeover` |
| Remove with `--force` | A removal waits for new copies | 1: `removed-server-in-a-list-blocks-out-of-sync` |
| End the doubts with `tenure resume 0-9 --force` | A forced set stays in doubt | 1: `doctor-is-content-while-creations-are-refused` |
| Do not wait for `doctor` between servers | It now reports the fault | 1: `unwritable-process-dir-goes-unreported` |
| Allow 330 s to stage its 3,000 flaps, and not 70 | A set grows at most once in 100 ms here. The limit on the takeover is unchanged, and that took 0.05 s | 1: `flapping-copy-stops-the-next-takeover` |
| Start the other daemons later | [The new defect](#a-new-defect) | 1: `leaving-is-lost-over-tls` |

Four of these now show less than they did, so the project's own tests must hold the rest:

| Proof | What it no longer reaches | Test |
|---|---|---|
| `spared-file-is-wiped-once-the-volume-has-caught-up` | The volume waits for its disks, so no file is spared | `test_a_spared_file_stays_so_through_writes_and_restarts` |
| `left-out-copy-passes-for-equal` | A write reaches one copy, which is left out and later rejoins. No log shows whether two takeovers shared a token, and the last read need not come from that copy | `test_a_copy_that_is_left_out_never_has_the_version_of_those_in_sync`, `test_a_copy_that_a_takeover_left_out_is_not_believed_either` |
| `stranger-owns-every-volume` | Its frames have the old layout | `test_a_stranger_is_told_nothing_and_soon_loses_its_connection`, `test_a_daemon_reads_no_request_while_a_reply_is_unsent` |
| `doctor-is-content-while-creations-are-refused` | The creation succeeds, so `doctor` has nothing to report | `Diagnosis.SaysThatNoShardCanBeCreatedAfterALoss` |

## Proofs that say "there"

| Proof | Account | Test |
|---|---|---|
| `dead-clients-write-lands-after-its-successor-has-read`, with the set from the pod | It runs no `block-preempt`. Without one, a dead client's write may land until its successor first writes. That is [a stated limit](../../docs/known-issues.md#limits-that-have-no-fix) | With a preempt: `test_a_dead_clients_late_try_is_not_written_under_its_successor` |
| `wait-in-sync-passes-over-a-set-that-grew`, with `min_copies` at 1 | A rolling reboot leaves a shard that has no homes with one copy of three, and `doctor` is content. Such a set is [short only below `min_copies`](../../docs/maintenance.md#short-sets), and `undrain` now speaks only of shards with a home there. At the default, the second drain is refused | `HomesOfShard.ThatAreNoneLeaveItsSetShortBelowMinCopies` |
| `first-set-undoes-a-decided-list`, with `made_on_map` | An operator's list is now the shard's homes, which drop nobody from its set. A shrink does, and raises the version | `Served.AChangeOfAnOldVersionIsRefusedWithTheSetAsItIsNow` |
| `resume-after-begin-overlooks-created-shards` | `resume` sees the created shard. The proof takes an operator's shrink for a set that storage has changed, and such a shrink no longer bars `resume` | `test_a_group_without_a_leader_is_not_taken_to_have_no_created_shards` |
| `shards-total-reports-candidates-that-it-did-not-set` | `--total` leaves a created shard alone by design, and its report now says so | `test_added_shards_leave_a_created_one_alone_though_its_group_is_between_leaders` |

## Proofs that cannot be staged

| Proof | Why | Test |
|---|---|---|
| `volume-ignores-an-operators-set-and-loses-a-write`, `daemon-acknowledges-without-a-server-that-an-operator-added` | The pod refuses their fault, since an operator can add no server to a set | `OperatorsSet.AddsNoServer`, `test_an_operator_adds_no_copy_while_the_primary_cannot_hear` |
| `shard-goes-to-a-server-that-a-decided-list-dropped` | Homes drop nobody, and a shrink that leaves out a promised server is refused | `test_a_forced_set_that_is_refused_says_why_and_what_to_do` |
| `recovery-loses-lists-from-before-the-upgrade` | It needs the programs of 0.3.0, which were not built | `MapRecords.OldListsThatHaveBeenCopiedGoOnlyToALogFromBeforeThat` |

## A new defect

`leaving-is-lost-over-tls` stopped because its daemon got no shards. In a pod that started with some daemons on `Serve` and others on `KeepAlive`, the latter took every shard. With four of the first kind and one of the second, that one held all 100.
0.5.0 gave each 20, and so did a pod whose daemons were all on `Serve`. The cause was c1523546, which counted a new run on a stream as doubtful until a seal had begun it.

785b1674 [mends it](../returning-daemons.md), and `MixedDaemons.OneOnServeGetsItsShareWhenThePodStarts` is its test. With that change each daemon gets 20, and the proof says "gone" as written.

## One failure is not explained

In the first run of `reboot-loop-raises-no-alert`, `tenure begin` did not succeed within 30 s, before any fault. The proof keeps neither the command's answer nor the servers' logs.
It picks ports without holding them, and twelve proofs ran at once, so another may have taken one. That is a guess. Unchanged, it said "gone" in a second run.
