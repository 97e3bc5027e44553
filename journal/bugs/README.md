# Bugs

## Found or mended for 0.7.0

- [blind-cells-say-nothing-of-the-maps-log](blind-cells-say-nothing-of-the-maps-log.md)
- [block-configuration-takes-mistakes](block-configuration-takes-mistakes.md)
- [block-device-reads-a-lone-write](block-device-reads-a-lone-write.md)
- [block-folder-is-never-synced](block-folder-is-never-synced.md)
- [change-made-on-a-future-map-is-decided](change-made-on-a-future-map-is-decided.md)
- [daemon-puts-a-new-volumes-writes-in-the-deleted-ones-file](daemon-puts-a-new-volumes-writes-in-the-deleted-ones-file.md)
- [dead-clients-try-lands-after-a-read](dead-clients-try-lands-after-a-read.md)
- [dead-daemon-counts-as-a-copy](dead-daemon-counts-as-a-copy.md)
- [dead-server-cannot-be-removed-after-a-recovery](dead-server-cannot-be-removed-after-a-recovery.md)
- [disk-of-another-pod-overwrites-every-copy](disk-of-another-pod-overwrites-every-copy.md)
- [disk-that-turns-up-is-overwritten](disk-that-turns-up-is-overwritten.md)
- [event-with-a-huge-id-aborts-a-replica](event-with-a-huge-id-aborts-a-replica.md)
- [failed-reset-calls-itself-safe-to-repeat](failed-reset-calls-itself-safe-to-repeat.md)
- [finishing-a-job-twice-aborts](finishing-a-job-twice-aborts.md)
- [flipped-bit-aborts-a-replica](flipped-bit-aborts-a-replica.md)
- [flush-succeeds-after-a-known-loss](flush-succeeds-after-a-known-loss.md)
- [force-gives-up-last-copies](force-gives-up-last-copies.md)
- [four-seeds-that-nobody-had-traced](four-seeds-that-nobody-had-traced.md)
- [fstab-entry-behind-a-symlink-is-not-awaited](fstab-entry-behind-a-symlink-is-not-awaited.md)
- [given-up-writes-are-overwritten](given-up-writes-are-overwritten.md)
- [guard-of-a-reset-passes-on-a-guess](guard-of-a-reset-passes-on-a-guess.md)
- [hole-in-the-log-changes-a-born](hole-in-the-log-changes-a-born.md)
- [homes-reach-the-next-shard-of-a-number](homes-reach-the-next-shard-of-a-number.md)
- [interim-primary-misses-new-homes](interim-primary-misses-new-homes.md)
- [kv-daemon-goes-deaf-while-writes-wait](kv-daemon-goes-deaf-while-writes-wait.md)
- [leader-cut-from-the-only-other-cell-condemns-it](leader-cut-from-the-only-other-cell-condemns-it.md)
- [library-takes-a-lost-created-shard-for-an-added-one](library-takes-a-lost-created-shard-for-an-added-one.md)
- [list-of-a-lost-disk-omits-shards](list-of-a-lost-disk-omits-shards.md)
- [log-misses-a-copy-that-turns-up](log-misses-a-copy-that-turns-up.md)
- [lost-disk-does-not-end-the-wait-for-a-silent-member](lost-disk-does-not-end-the-wait-for-a-silent-member.md)
- [members-count-before-a-takeover](members-count-before-a-takeover.md)
- [memory-without-a-note-starts-beneath-its-mount](memory-without-a-note-starts-beneath-its-mount.md)
- [moving-one-of-sixteen-homes-aborts](moving-one-of-sixteen-homes-aborts.md)
- [new-machines-daemon-is-shut-out-without-its-process](new-machines-daemon-is-shut-out-without-its-process.md)
- [old-block-daemon-joins-unfilled](old-block-daemon-joins-unfilled.md)
- [primary-of-a-deleted-shard-answers-for-the-new-one](primary-of-a-deleted-shard-answers-for-the-new-one.md)
- [python-client-keeps-the-old-token-of-its-file](python-client-keeps-the-old-token-of-its-file.md)
- [python-replica-ends-at-a-shard-of-two-gibibytes](python-replica-ends-at-a-shard-of-two-gibibytes.md)
- [reader-fails-a-leaving-clients-writes](reader-fails-a-leaving-clients-writes.md)
- [rebalance-undoes-homes-that-were-just-set](rebalance-undoes-homes-that-were-just-set.md)
- [refused-force-loosens-the-simulators-check](refused-force-loosens-the-simulators-check.md)
- [removal-ends-by-a-stale-count](removal-ends-by-a-stale-count.md)
- [repeated-replace-dismisses-the-new-machine](repeated-replace-dismisses-the-new-machine.md)
- [repeated-upgrade-fails-while-the-pod-switches](repeated-upgrade-fails-while-the-pod-switches.md)
- [replaced-machines-daemon-passes-for-the-new-one](replaced-machines-daemon-passes-for-the-new-one.md)
- [replacement-erases-a-dropped-copy](replacement-erases-a-dropped-copy.md)
- [replica-next-never-returns-0](replica-next-never-returns-0.md)
- [reset-leaves-two-primaries](reset-leaves-two-primaries.md)
- [reset-that-was-made-reports-a-conflict](reset-that-was-made-reports-a-conflict.md)
- [reset-to-an-unmounted-disk-empties-the-shard](reset-to-an-unmounted-disk-empties-the-shard.md)
- [restart-upgrades-a-running-pod-from-before-0.6.0](restart-upgrades-a-running-pod-from-before-0.6.0.md)
- [restarted-member-counts-as-a-copy](restarted-member-counts-as-a-copy.md)
- [restarted-member-counts-without-a-takeover](restarted-member-counts-without-a-takeover.md)
- [restore-erases-a-shard-that-reused-a-number](restore-erases-a-shard-that-reused-a-number.md)
- [restore-forgets-added-servers](restore-forgets-added-servers.md)
- [resume-skips-the-comparison](resume-skips-the-comparison.md)
- [second-loss-advises-to-begin-a-waiting-shard-empty](second-loss-advises-to-begin-a-waiting-shard-empty.md)
- [shard-created-again-begins-empty-beside-its-copy](shard-created-again-begins-empty-beside-its-copy.md)
- [shard-number-with-a-point-ends-the-replica](shard-number-with-a-point-ends-the-replica.md)
- [shard-that-is-added-again-begins-empty](shard-that-is-added-again-begins-empty.md)
- [snapshots-overwrite-an-unmounted-disk](snapshots-overwrite-an-unmounted-disk.md)
- [statuses-take-a-third-of-a-leaders-thread](statuses-take-a-third-of-a-leaders-thread.md)
- [stopped-pod-opens-in-no-release-with-another-protocol](stopped-pod-opens-in-no-release-with-another-protocol.md)
- [switched-off-server-goes-with-the-only-good-copy](switched-off-server-goes-with-the-only-good-copy.md)
- [test-of-a-cut-log-races-the-hosts-own-repair](test-of-a-cut-log-races-the-hosts-own-repair.md)
- [test-of-a-cut-off-daemon-waits-for-a-held-read](test-of-a-cut-off-daemon-waits-for-a-held-read.md)
- [test-of-strangers-assumes-a-slow-machine](test-of-strangers-assumes-a-slow-machine.md)
- [third-copies-delay-first-writes](third-copies-delay-first-writes.md)
- [three-slips-of-the-key-value-example](three-slips-of-the-key-value-example.md)
- [token-file-shifts-the-replicas-options](token-file-shifts-the-replicas-options.md)
- [upgrade-overwrites-a-spared-file](upgrade-overwrites-a-spared-file.md)
- [upgrade-waits-for-a-switch-that-was-taken-back](upgrade-waits-for-a-switch-that-was-taken-back.md)
- [volume-too-large-ends-every-daemon](volume-too-large-ends-every-daemon.md)
- [waiting-write-lands-in-the-next-shard-of-its-number](waiting-write-lands-in-the-next-shard-of-its-number.md)

## Found or mended for 0.6.0

- [interim-slow-after-heal](interim-slow-after-heal.md)
- [two-members-resign-to-each-other](two-members-resign-to-each-other.md)
- [shrink-ends-a-doubt-and-loses-writes](shrink-ends-a-doubt-and-loses-writes.md)
- [lost-shard-is-created-under-a-promise](lost-shard-is-created-under-a-promise.md)
- [removed-server-stays-in-sets](../moving-copies.md#the-rules)
- [lists-hold-a-removal-up-on-slow-disks](../moving-copies.md#homes-that-come-back-to-back)
- [a-return-counts-as-a-death](a-return-counts-as-a-death.md)
- [rescuer-condemns-a-server-on-a-late-memory](rescuer-condemns-a-server-on-a-late-memory.md)
- [added-copy-outlasts-its-command-on-slow-disks](added-copy-outlasts-its-command-on-slow-disks.md)
- [healthy-pod-refuses-a-drain](healthy-pod-refuses-a-drain.md)
- [shards-go-home-to-the-second-candidate](shards-go-home-to-the-second-candidate.md)
- [added-copy-passes-a-shard-in-doubt](added-copy-passes-a-shard-in-doubt.md)
- [command-guesses-a-pod-and-hides-its-refusals](command-guesses-a-pod-and-hides-its-refusals.md)
- [drain-takes-history-of-a-full-disk](drain-takes-history-of-a-full-disk.md)
- [fault-drops-an-added-server-from-pod-json](fault-drops-an-added-server-from-pod-json.md)
- [group-that-lost-every-row-has-no-doubt](group-that-lost-every-row-has-no-doubt.md)
- [late-change-that-names-no-map](late-change-that-names-no-map.md)
- [any-drain-silences-short-sets](any-drain-silences-short-sets.md)
- [c-link-keeps-the-old-address-of-its-name](c-link-keeps-the-old-address-of-its-name.md)
- [c-link-misses-the-end-of-its-stream](c-link-misses-the-end-of-its-stream.md)
- [emptied-ram-dir-blinds-the-disk-alerts](emptied-ram-dir-blinds-the-disk-alerts.md)
- [failed-systemctl-reload-raises-no-alert](failed-systemctl-reload-raises-no-alert.md)
- [name-with-a-final-dot-loses-every-client-at-a-renewal](name-with-a-final-dot-loses-every-client-at-a-renewal.md)
- [rebalance-gives-up-while-a-move-waits](rebalance-gives-up-while-a-move-waits.md)
- [reboot-loop-raises-no-alert](reboot-loop-raises-no-alert.md)
- [tls-failures-are-called-silence](tls-failures-are-called-silence.md)
- [watch-outlives-its-deadline](watch-outlives-its-deadline.md)
- [block-recovery-test-expects-a-prompt-copy](block-recovery-test-expects-a-prompt-copy.md)
- [gateway-cannot-list-its-volumes](gateway-cannot-list-its-volumes.md)
- [gateway-with-a-larger-volume-hangs-in-silence](gateway-with-a-larger-volume-hangs-in-silence.md)
- [held-write-passes-for-a-turn](held-write-passes-for-a-turn.md)
- [vouch-serves-a-snapshot](vouch-serves-a-snapshot.md)
- [late-mount-costs-sound-disks-their-votes](late-mount-costs-sound-disks-their-votes.md)
- [mark-of-an-earlier-pod-passes-for-the-original-folder](mark-of-an-earlier-pod-passes-for-the-original-folder.md)
- [power-cut-hides-a-dead-clients-write](power-cut-hides-a-dead-clients-write.md)
- [removal-needs-no-proof-at-either-end](removal-needs-no-proof-at-either-end.md)
- [stalls-with-different-judges-raise-no-alert](stalls-with-different-judges-raise-no-alert.md)
- [oracle-takes-no-list-after-an-eviction](oracle-takes-no-list-after-an-eviction.md)
- [recovery-by-a-copied-folder-lets-the-pod-begin-again](recovery-by-a-copied-folder-lets-the-pod-begin-again.md)
- [replaced-machine-claims-a-shard](replaced-machine-claims-a-shard.md)
- [replaced-machine-claims-a-shard-under-its-old-name](replaced-machine-claims-a-shard-under-its-old-name.md)
- [replacement-answers-for-a-primarys-first-set](replacement-answers-for-a-primarys-first-set.md)
- [standby-that-attaches-in-an-outage-is-shut-out](standby-that-attaches-in-an-outage-is-shut-out.md)
- [successor-forgotten-after-cut](successor-forgotten-after-cut.md)
- [turn-at-a-stalled-gateway-fails](turn-at-a-stalled-gateway-fails.md)
- [unwritable-process-dir-goes-unreported](unwritable-process-dir-goes-unreported.md)
- [value-decided-at-once-names-a-blank-machine](value-decided-at-once-names-a-blank-machine.md)
- [woken-cell-tells-the-blank-daemon-of-a-tenure](woken-cell-tells-the-blank-daemon-of-a-tenure.md)

## Found or mended for 0.5.0

[a-client-named-ca-destroys-the-pods-authority](a-client-named-ca-destroys-the-pods-authority.md) · [a-life-of-zero-gives-two-runs-one-epoch](a-life-of-zero-gives-two-runs-one-epoch.md) · [a-reader-fails-writes-before-an-orderly-disconnect](a-reader-fails-writes-before-an-orderly-disconnect.md) · [a-strangers-scrapes-make-epochs-late](a-strangers-scrapes-make-epochs-late.md) · [added-copy-passes-a-daemon-without-serve](added-copy-passes-a-daemon-without-serve.md) · [added-copy-passes-a-shard-in-doubt](added-copy-passes-a-shard-in-doubt.md) · [added-copy-passes-an-unfenced-predecessor](added-copy-passes-an-unfenced-predecessor.md) · [added-copy-passes-an-unread-release](added-copy-passes-an-unread-release.md) · [added-shard-is-called-vacant-and-refuses-its-candidate](added-shard-is-called-vacant-and-refuses-its-candidate.md) · [added-shard-is-still-called-vacant-at-another-server](added-shard-is-still-called-vacant-at-another-server.md) · [added-shard-stays-vacant-in-tables](added-shard-stays-vacant-in-tables.md) · [addition-is-answered-while-the-daemon-reconnects](addition-is-answered-while-the-daemon-reconnects.md) · [addition-moves-groups-onto-drained-servers](addition-moves-groups-onto-drained-servers.md) · [additions-search-the-map-that-they-erase-from](additions-search-the-map-that-they-erase-from.md) · [advice-of-recover-lists-a-blank-machine-again](advice-of-recover-lists-a-blank-machine-again.md) · [announced-restart-moves-shards-that-clients-placed](announced-restart-moves-shards-that-clients-placed.md) · [announced-restart-shrinks-sets-to-one-copy](announced-restart-shrinks-sets-to-one-copy.md) · [announced-restart-still-undoes-a-move-decided-at-once](announced-restart-still-undoes-a-move-decided-at-once.md) · [announced-restart-undoes-a-move-decided-at-once](announced-restart-undoes-a-move-decided-at-once.md) · [audit-takes-a-twin-request-for-a-late-one](audit-takes-a-twin-request-for-a-late-one.md) · [backup-check-miscounts-created-shards](backup-check-miscounts-created-shards.md) · [backup-confirms-a-new-drain](backup-confirms-a-new-drain.md) · [backup-hangs-under-flock-of-its-folder](backup-hangs-under-flock-of-its-folder.md) · [backup-replaces-the-end-of-a-whole-chain](backup-replaces-the-end-of-a-whole-chain.md) · [bare-watches-give-two-runs-one-epoch](bare-watches-give-two-runs-one-epoch.md) · [bench-counts-a-called-off-move-as-a-failover](bench-counts-a-called-off-move-as-a-failover.md) · [bench-ends-its-own-daemons-to-change-sets](bench-ends-its-own-daemons-to-change-sets.md) · [bench-excuses-needless-new-tokens](bench-excuses-needless-new-tokens.md) · [binary-secret-is-cut-at-its-first-zero](binary-secret-is-cut-at-its-first-zero.md) · [blank-replacement-lets-a-removal-take-the-last-copy](blank-replacement-lets-a-removal-take-the-last-copy.md) · [blind-rescuer-keeps-a-dead-cell-from-being-rescued](blind-rescuer-keeps-a-dead-cell-from-being-rescued.md) · [c-link-ends-for-good-at-another-pods-tls-process](c-link-ends-for-good-at-another-pods-tls-process.md) · [c-link-waits-for-ever-in-a-handshake](c-link-waits-for-ever-in-a-handshake.md) · [cell-that-goes-dark-behind-a-cut-is-condemned-late](cell-that-goes-dark-behind-a-cut-is-condemned-late.md) · [change-asked-before-the-swap-adds-the-blank-machine](change-asked-before-the-swap-adds-the-blank-machine.md) · [changes-of-the-map-stop-a-slower-groups-epochs](changes-of-the-map-stop-a-slower-groups-epochs.md) · [close-after-a-broken-stream-keeps-the-shards](close-after-a-broken-stream-keeps-the-shards.md) · [confirm-gives-up-a-group-that-was-never-shown](confirm-gives-up-a-group-that-was-never-shown.md) · [confirm-goes-by-the-preview-of-an-earlier-incident](confirm-goes-by-the-preview-of-an-earlier-incident.md) · [copy-without-unbegun-passes-for-the-original-folder](copy-without-unbegun-passes-for-the-original-folder.md) · [cpp-table-has-an-owner-for-shards-that-do-not-exist](cpp-table-has-an-owner-for-shards-that-do-not-exist.md) · [cpp-table-is-silent-on-shards-that-a-recovery-took](cpp-table-is-silent-on-shards-that-a-recovery-took.md) · [crash-just-after-a-leap-decides-an-epoch-again](crash-just-after-a-leap-decides-an-epoch-again.md) · [crash-loop-keeps-others-out-while-memories-are-late](crash-loop-keeps-others-out-while-memories-are-late.md) · [crash-loop-of-one-process-keeps-healthy-ones-from-leading](crash-loop-of-one-process-keeps-healthy-ones-from-leading.md) · [created-shards-stop-every-takeover](created-shards-stop-every-takeover.md) · [cut-between-two-cells-takes-healthy-servers-shards-in-a-third](cut-between-two-cells-takes-healthy-servers-shards-in-a-third.md) · [cut-cell-names-a-blank-machine](cut-cell-names-a-blank-machine.md) · [cut-leader-condemns-a-healthy-server-again-and-again](cut-leader-condemns-a-healthy-server-again-and-again.md) · [cut-off-daemon-outwaits-two-slow-ones](cut-off-daemon-outwaits-two-slow-ones.md) · [cut-off-interim-primary-drops-both-good-copies](cut-off-interim-primary-drops-both-good-copies.md) · [daemon-acknowledges-without-a-server-that-an-operator-added](daemon-acknowledges-without-a-server-that-an-operator-added.md) · [daemon-of-a-replaced-server-calls-the-old-address](daemon-of-a-replaced-server-calls-the-old-address.md) · [dark-cell-keeps-its-shards-while-memories-are-late](dark-cell-keeps-its-shards-while-memories-are-late.md) · [dead-cell-keeps-its-shards-on-a-slow-network](dead-cell-keeps-its-shards-on-a-slow-network.md) · [dead-client-takes-its-successors-write-for-its-own](dead-client-takes-its-successors-write-for-its-own.md) · [dead-client-ties-with-a-newcomer-after-a-stall](dead-client-ties-with-a-newcomer-after-a-stall.md) · [dead-clients-queue-shuts-out-its-successor](dead-clients-queue-shuts-out-its-successor.md) · [dead-clients-write-behind-reads-replaces-its-successors](dead-clients-write-behind-reads-replaces-its-successors.md) · [dead-clients-write-lands-after-its-successor-has-read](dead-clients-write-lands-after-its-successor-has-read.md) · [dead-clients-write-replaces-a-quick-successors](dead-clients-write-replaces-a-quick-successors.md) · [dead-clients-write-replaces-a-rewritten-block](dead-clients-write-replaces-a-rewritten-block.md) · [dead-clients-write-waits-out-a-later-one](dead-clients-write-waits-out-a-later-one.md) · [dead-primary-keeps-its-shards-while-datagrams-are-blocked](dead-primary-keeps-its-shards-while-datagrams-are-blocked.md) · [dead-primary-keeps-its-shards-while-no-message-crosses-cells](dead-primary-keeps-its-shards-while-no-message-crosses-cells.md) · [deaf-server-is-condemned-again-and-again](deaf-server-is-condemned-again-and-again.md) · [decided-first-set-stays-new-after-a-replacement](decided-first-set-stays-new-after-a-replacement.md) · [decided-list-is-ignored-after-a-replacement](decided-list-is-ignored-after-a-replacement.md) · [deleted-log-of-a-departed-group-costs-every-vote](deleted-log-of-a-departed-group-costs-every-vote.md) · [deletion-of-a-just-added-shard-is-confirmed-and-lost](deletion-of-a-just-added-shard-is-confirmed-and-lost.md) · [denied-call-has-taken-effect](denied-call-has-taken-effect.md) · [denied-creation-makes-a-shard](denied-creation-makes-a-shard.md) · [doctor-is-content-while-creations-are-refused](doctor-is-content-while-creations-are-refused.md) · [doctor-names-no-vouch-between-two-tries](doctor-names-no-vouch-between-two-tries.md) · [doctor-promises-a-refill-of-lost-history](doctor-promises-a-refill-of-lost-history.md) · [doctor-says-a-zones-loss-stops-nothing](doctor-says-a-zones-loss-stops-nothing.md) · [documents-contradict-each-other](documents-contradict-each-other.md) · [drain-and-list-together-take-the-last-copy](drain-and-list-together-take-the-last-copy.md) · [drain-counts-on-a-joining-server](drain-counts-on-a-joining-server.md) · [drain-gives-up-the-only-disk-with-history](drain-gives-up-the-only-disk-with-history.md) · [drain-succeeds-while-the-server-leads](drain-succeeds-while-the-server-leads.md) · [drain-takes-history-of-a-full-disk](drain-takes-history-of-a-full-disk.md) · [drain-takes-the-only-whole-member](drain-takes-the-only-whole-member.md) · [drained-server-gains-a-shard](drained-server-gains-a-shard.md) · [drawn-copies-share-a-rack-in-a-pod-with-zones](drawn-copies-share-a-rack-in-a-pod-with-zones.md) · [dropping-a-table-in-a-cut-pod-crashes-the-program](dropping-a-table-in-a-cut-pod-crashes-the-program.md) · [earlier-folder-dismisses-a-successor](earlier-folder-dismisses-a-successor.md) · [edited-address-is-down-until-peers-restart](edited-address-is-down-until-peers-restart.md) · [edited-keepalive-is-not-refused](edited-keepalive-is-not-refused.md) · [equal-copies-test-overwrote-the-only-good-file](equal-copies-test-overwrote-the-only-good-file.md) · [fabric-rig-waits-for-a-stale-request](fabric-rig-waits-for-a-stale-request.md) · [failed-replace-has-evicted-a-healthy-server](failed-replace-has-evicted-a-healthy-server.md) · [failed-shards-force-has-changed-other-sets](failed-shards-force-has-changed-other-sets.md) · [failover-stops-writes-while-two-copies-live](failover-stops-writes-while-two-copies-live.md) · [fault-picks-no-added-server](fault-picks-no-added-server.md) · [fault-undo-starts-a-stale-standby](fault-undo-starts-a-stale-standby.md) · [filter-of-request-ids-fills-up](filter-of-request-ids-fills-up.md) · [first-list-is-answered-before-the-primary-knows](first-list-is-answered-before-the-primary-knows.md) · [first-set-undoes-a-decided-list](first-set-undoes-a-decided-list.md) · [flapping-copy-stops-the-next-takeover](flapping-copy-stops-the-next-takeover.md) · [flapping-judge-is-never-believed](flapping-judge-is-never-believed.md) · [forced-list-after-a-loss-is-told-to-use-force](forced-list-after-a-loss-is-told-to-use-force.md) · [forced-replace-before-resume-leaves-the-blank-machine-in-sets](forced-replace-before-resume-leaves-the-blank-machine-in-sets.md) · [forced-replace-leaves-the-blank-machine-in-sets](forced-replace-leaves-the-blank-machine-in-sets.md) · [forced-set-passes-a-broken-stream](forced-set-passes-a-broken-stream.md) · [forced-set-passes-a-primary-whose-process-has-just-hung](forced-set-passes-a-primary-whose-process-has-just-hung.md) · [forced-set-passes-a-silent-link](forced-set-passes-a-silent-link.md) · [forced-sets-that-wait-block-all-later-set-changes](forced-sets-that-wait-block-all-later-set-changes.md) · [forgetful-process-releases-for-its-daemon](forgetful-process-releases-for-its-daemon.md) · [full-process-dir-hides-a-leap](full-process-dir-hides-a-leap.md) · [gateway-forgets-that-its-volume-went-back](gateway-forgets-that-its-volume-went-back.md) · [group-does-not-finish-its-move](group-does-not-finish-its-move.md) · [groups-of-a-cut-rescuer-never-get-a-leader](groups-of-a-cut-rescuer-never-get-a-leader.md) · [healed-cut-of-a-rack-takes-healthy-servers-shards](healed-cut-of-a-rack-takes-healthy-servers-shards.md) · [held-change-adds-a-blank-machine](held-change-adds-a-blank-machine.md) · [held-first-write-passes-a-slow-primary](held-first-write-passes-a-slow-primary.md) · [held-list-adds-a-blank-machine](held-list-adds-a-blank-machine.md) · [held-write-passes-for-a-turn](held-write-passes-for-a-turn.md) · [held-write-replaces-a-detached-successors](held-write-replaces-a-detached-successors.md) · [held-write-replaces-an-attached-successors](held-write-replaces-an-attached-successors.md) · [hung-python-daemon-keeps-its-shards](hung-python-daemon-keeps-its-shards.md) · [incremental-on-a-latest-link-loses-its-base](incremental-on-a-latest-link-loses-its-base.md) · [interim-primaries-share-a-token](interim-primaries-share-a-token.md) · [interim-primary-hears-nothing-of-the-pod](interim-primary-hears-nothing-of-the-pod.md) · [interim-primary-never-takes-its-rival-back](interim-primary-never-takes-its-rival-back.md) · [interim-slow-after-heal](interim-slow-after-heal.md) · [interrupted-change-of-lists-stays-half-done](interrupted-change-of-lists-stays-half-done.md) · [keepalive-call-moves-shards-in-a-pod-without-keepalive](keepalive-call-moves-shards-in-a-pod-without-keepalive.md) · [kept-watermark-stops-a-recovered-group](kept-watermark-stops-a-recovered-group.md) · [killed-clients-write-beats-its-successor](killed-clients-write-beats-its-successor.md) · [killed-clients-write-lands-seconds-later](killed-clients-write-lands-seconds-later.md) · [large-pod-keeps-its-network-congested](large-pod-keeps-its-network-congested.md) · [large-pod-misses-an-epoch-in-small-pages](large-pod-misses-an-epoch-in-small-pages.md) · [last-primary-serves-a-deleted-shard](last-primary-serves-a-deleted-shard.md) · [last-primary-without-process-takes-no-copy-back](last-primary-without-process-takes-no-copy-back.md) · [late-change-of-a-set-adds-a-blank-machine](late-change-of-a-set-adds-a-blank-machine.md) · [late-first-seal-after-a-recovery-strips-a-proposals-tag](late-first-seal-after-a-recovery-strips-a-proposals-tag.md) · [late-list-adds-a-blank-machine](late-list-adds-a-blank-machine.md) · [late-repeat-of-a-creation-makes-a-shard](late-repeat-of-a-creation-makes-a-shard.md) · [later-out-of-sync-overtakes-and-leaves-the-bad-copy](later-out-of-sync-overtakes-and-leaves-the-bad-copy.md) · [leaders-that-keep-freezing-miss-epochs](leaders-that-keep-freezing-miss-epochs.md) · [leads-about-linux-and-the-units](leads-about-linux-and-the-units.md) · [leaving-is-lost-over-tls](leaving-is-lost-over-tls.md) · [list-names-a-server-that-may-be-stopped](list-names-a-server-that-may-be-stopped.md) · [lists-keep-a-removal-from-finishing](lists-keep-a-removal-from-finishing.md) · [live-page-says-what-is-not-so](live-page-says-what-is-not-so.md) · [live-process-is-dead-for-good-in-containers](live-process-is-dead-for-good-in-containers.md) · [lone-loop-rescues-stuck-cells-late](lone-loop-rescues-stuck-cells-late.md) · [lone-survivor-of-a-thousand-is-late](lone-survivor-of-a-thousand-is-late.md) · [long-timeout-leaves-followers-of-a-cut-leader-without-news](long-timeout-leaves-followers-of-a-cut-leader-without-news.md) · [longer-list-after-a-replacement-is-confirmed-and-lost](longer-list-after-a-replacement-is-confirmed-and-lost.md) · [lost-created-shard-comes-back-as-a-plain-one](lost-created-shard-comes-back-as-a-plain-one.md) · [lost-shard-makes-its-healthy-group-unavailable](lost-shard-makes-its-healthy-group-unavailable.md) · [malformed-serve-request-takes-effect](malformed-serve-request-takes-effect.md) · [map-keeps-a-dead-memory-while-every-run-is-short](map-keeps-a-dead-memory-while-every-run-is-short.md) · [margin-waits-for-a-dead-leader](margin-waits-for-a-dead-leader.md) · [mistyped-lost-shard-replaces-a-real-one](mistyped-lost-shard-replaces-a-real-one.md) · [moved-copy-leaves-its-set-short-for-good](moved-copy-leaves-its-set-short-for-good.md) · [moving-clocks-pass-a-recoverys-bounds](moving-clocks-pass-a-recoverys-bounds.md) · [moving-shards-by-their-sets-stops-the-next-takeover](moving-shards-by-their-sets-stops-the-next-takeover.md) · [new-address-drops-the-last-live-copy](new-address-drops-the-last-live-copy.md) · [new-authority-by-the-manual-cuts-off-every-daemon](new-authority-by-the-manual-cuts-off-every-daemon.md) · [new-backup-of-an-old-pod-is-no-way-back](new-backup-of-an-old-pod-is-no-way-back.md) · [new-copies-count-on-a-dead-server](new-copies-count-on-a-dead-server.md) · [new-copies-rest-on-a-drained-and-a-dead-server](new-copies-rest-on-a-drained-and-a-dead-server.md) · [new-gateway-waits-in-silence-at-old-daemons](new-gateway-waits-in-silence-at-old-daemons.md) · [new-pod-takes-the-map-that-a-restore-left](new-pod-takes-the-map-that-a-restore-left.md) · [new-request-id-passes-for-a-forgotten-one](new-request-id-passes-for-a-forgotten-one.md) · [new-run-after-a-restore-passes-for-the-first](new-run-after-a-restore-passes-for-the-first.md) · [no-alarm-for-the-last-copy-of-a-list](no-alarm-for-the-last-copy-of-a-list.md) · [no-run-is-served-in-seed-155](no-run-is-served-in-seed-155.md) · [no-target-holds-failover-by-a-watch](no-target-holds-failover-by-a-watch.md) · [no-verdict-while-every-memory-is-late](no-verdict-while-every-memory-is-late.md) · [old-and-new-daemon-end-each-other-after-a-reboot](old-and-new-daemon-end-each-other-after-a-reboot.md) · [old-copies-and-false-words](old-copies-and-false-words.md) · [old-copies-pass-before-another-cell-answers](old-copies-pass-before-another-cell-answers.md) · [old-daemons-stream-answers-other-calls](old-daemons-stream-answers-other-calls.md) · [old-epochs-of-large-groups-are-never-read](old-epochs-of-large-groups-are-never-read.md) · [old-hole-and-one-down-memory-stop-every-backup](old-hole-and-one-down-memory-stop-every-backup.md) · [old-list-undoes-an-eviction](old-list-undoes-an-eviction.md) · [old-out-of-sync-drops-a-copy-that-has-rejoined](old-out-of-sync-drops-a-copy-that-has-rejoined.md) · [old-process-dir-lets-a-recovery-decide-an-epoch-again](old-process-dir-lets-a-recovery-decide-an-epoch-again.md) · [old-read-is-given-up-during-its-replay](old-read-is-given-up-during-its-replay.md) · [old-replace-dismisses-a-healthy-server-and-fails](old-replace-dismisses-a-healthy-server-and-fails.md) · [old-table-ends-its-successor-after-a-reboot](old-table-ends-its-successor-after-a-reboot.md) · [one-daemon-call-makes-a-process-spin-for-good](one-daemon-call-makes-a-process-spin-for-good.md) · [one-dead-group-bars-forcing-a-created-shard-of-another](one-dead-group-bars-forcing-a-created-shard-of-another.md) · [one-old-read-after-creations-stalls-every-leader](one-old-read-after-creations-stalls-every-leader.md) · [one-shard-without-a-primary-fills-the-disks](one-shard-without-a-primary-fills-the-disks.md) · [only-writer-gets-an-io-error-on-its-former-path](only-writer-gets-an-io-error-on-its-former-path.md) · [only-writer-gets-eio-after-a-reboot](only-writer-gets-eio-after-a-reboot.md) · [oracle-miscounts-sets-after-a-recovery](oracle-miscounts-sets-after-a-recovery.md) · [out-of-sync-is-dropped-without-skipped](out-of-sync-is-dropped-without-skipped.md) · [out-of-sync-never-drops-a-drawn-copy-in-a-large-group](out-of-sync-never-drops-a-drawn-copy-in-a-large-group.md) · [out-of-sync-of-a-new-run-leaves-only-its-blank-disk](out-of-sync-of-a-new-run-leaves-only-its-blank-disk.md) · [out-of-sync-of-an-old-daemon-is-ignored](out-of-sync-of-an-old-daemon-is-ignored.md) · [overlapping-backups-in-containers-destroy-the-backup](overlapping-backups-in-containers-destroy-the-backup.md) · [page-of-tenures-has-no-bound](page-of-tenures-has-no-bound.md) · [paused-daemon-holds-a-volume-without-processes](paused-daemon-holds-a-volume-without-processes.md) · [paused-gateway-writes-for-a-dead-client](paused-gateway-writes-for-a-dead-client.md) · [planned-move-sends-no-release-over-a-cut](planned-move-sends-no-release-over-a-cut.md) · [primary-with-a-dead-data-link-drops-both-good-copies](primary-with-a-dead-data-link-drops-both-good-copies.md) · [process-aborts-when-its-daemon-restarts-in-a-pause](process-aborts-when-its-daemon-restarts-in-a-pause.md) · [process-crashes-if-a-host-dies-while-a-hole-is-searched](process-crashes-if-a-host-dies-while-a-hole-is-searched.md) · [process-makes-a-moved-pods-folder-again](process-makes-a-moved-pods-folder-again.md) · [process-restart-stops-a-volume-whose-group-has-no-majority](process-restart-stops-a-volume-whose-group-has-no-majority.md) · [processes-abort-when-no-thread-can-start](processes-abort-when-no-thread-can-start.md) · [promise-check-blames-raised-versions](promise-check-blames-raised-versions.md) · [proofs-that-a-recovery-outgrew](proofs-that-a-recovery-outgrew.md) · [proposal-after-a-creation-loses](proposal-after-a-creation-loses.md) · [proposal-for-a-shard-that-is-being-added-crashes-a-restored-leader](proposal-for-a-shard-that-is-being-added-crashes-a-restored-leader.md) · [proposals-for-many-epochs-make-a-failover-too-large-to-write](proposals-for-many-epochs-make-a-failover-too-large-to-write.md) · [python-drops-an-out-of-sync-before-leaving](python-drops-an-out-of-sync-before-leaving.md) · [python-leave-hangs-in-a-signal-handler](python-leave-hangs-in-a-signal-handler.md) · [python-says-any-server-for-a-deleted-shard](python-says-any-server-for-a-deleted-shard.md) · [python-table-has-an-owner-for-shards-that-do-not-exist](python-table-has-an-owner-for-shards-that-do-not-exist.md) · [python-token-with-newline](python-token-with-newline.md) · [queued-serve-change-adds-a-blank-machine](queued-serve-change-adds-a-blank-machine.md) · [readers-starve-the-only-writer](readers-starve-the-only-writer.md) · [reads-wait-behind-a-write-that-waits-for-a-second-copy](reads-wait-behind-a-write-that-waits-for-a-second-copy.md) · [rebalance-gives-up-on-timely-releases-and-blames-clients](rebalance-gives-up-on-timely-releases-and-blames-clients.md) · [rebalance-in-a-restart-moves-shards-after-it-has-ended](rebalance-in-a-restart-moves-shards-after-it-has-ended.md) · [recover-confirm-gives-up-more-than-was-shown](recover-confirm-gives-up-more-than-was-shown.md) · [recovery-after-fast-clocks-decides-an-epoch-again](recovery-after-fast-clocks-decides-an-epoch-again.md) · [recovery-gives-added-shards-to-a-blank-machine](recovery-gives-added-shards-to-a-blank-machine.md) · [recovery-keeps-a-blank-machine-beside-a-removed-server](recovery-keeps-a-blank-machine-beside-a-removed-server.md) · [recovery-loses-lists-from-before-the-upgrade](recovery-loses-lists-from-before-the-upgrade.md) · [recovery-misses-the-epochs-of-a-silent-rescuer](recovery-misses-the-epochs-of-a-silent-rescuer.md) · [recovery-on-a-server-lets-the-pod-begin-again](recovery-on-a-server-lets-the-pod-begin-again.md) · [recovery-passes-over-the-last-fast-clock](recovery-passes-over-the-last-fast-clock.md) · [recovery-past-a-bad-sector-gives-shards-to-a-blank-machine](recovery-past-a-bad-sector-gives-shards-to-a-blank-machine.md) · [recovery-past-a-bad-sector-turns-a-created-shard-plain](recovery-past-a-bad-sector-turns-a-created-shard-plain.md) · [recovery-puts-a-blank-machine-back-in-a-set](recovery-puts-a-blank-machine-back-in-a-set.md) · [recovery-trusts-a-stale-process-dir](recovery-trusts-a-stale-process-dir.md) · [recovery-waits-long-for-a-silent-process](recovery-waits-long-for-a-silent-process.md) · [recovery-with-slow-clocks-decides-an-epoch-again](recovery-with-slow-clocks-decides-an-epoch-again.md) · [recovery-without-dir-lets-the-pod-begin-again](recovery-without-dir-lets-the-pod-begin-again.md) · [refill-of-an-old-copy-leaves-no-trace](refill-of-an-old-copy-leaves-no-trace.md) · [refusal-of-the-last-release-is-taken-back](refusal-of-the-last-release-is-taken-back.md) · [refused-change-is-repeated-and-adds-a-blank-machine](refused-change-is-repeated-and-adds-a-blank-machine.md) · [refused-drop-is-repeated-in-silence](refused-drop-is-repeated-in-silence.md) · [refused-proposal-is-later-told-that-it-has-won](refused-proposal-is-later-told-that-it-has-won.md) · [refused-proposal-is-later-told-that-it-won](refused-proposal-is-later-told-that-it-won.md) · [refused-proposals-fill-the-log](refused-proposals-fill-the-log.md) · [release-is-asked-for-only-once](release-is-asked-for-only-once.md) · [released-shard-is-held-back](released-shard-is-held-back.md) · [removal-takes-the-copy-that-a-drain-counts-on](removal-takes-the-copy-that-a-drain-counts-on.md) · [removed-server-in-a-list-blocks-out-of-sync](removed-server-in-a-list-blocks-out-of-sync.md) · [repeat-of-decided-lists-is-refused](repeat-of-decided-lists-is-refused.md) · [repeated-change-adds-a-blank-machine](repeated-change-adds-a-blank-machine.md) · [repeated-list-after-a-recovery-keeps-the-blank-machine](repeated-list-after-a-recovery-keeps-the-blank-machine.md) · [replace-counts-on-a-copy-that-died-before-the-command](replace-counts-on-a-copy-that-died-before-the-command.md) · [replace-counts-on-a-daemon-that-hung-before-the-command](replace-counts-on-a-daemon-that-hung-before-the-command.md) · [replace-erases-history-that-remove-protects](replace-erases-history-that-remove-protects.md) · [replace-makes-resume-and-lists-refuse-storage-without-sets](replace-makes-resume-and-lists-refuse-storage-without-sets.md) · [replace-takes-the-last-live-copy-of-a-list](replace-takes-the-last-live-copy-of-a-list.md) · [replacement-that-keeps-data-passes-for-a-blank-one](replacement-that-keeps-data-passes-for-a-blank-one.md) · [rescuer-condemns-a-healthy-server-before-it-has-read-the-board](rescuer-condemns-a-healthy-server-before-it-has-read-the-board.md) · [rescuer-holds-a-read-of-history-too-long](rescuer-holds-a-read-of-history-too-long.md) · [restart-end-succeeds-after-its-time-ran-out](restart-end-succeeds-after-its-time-ran-out.md) · [restarting-daemon-swells-the-leader-and-stalls-takeovers](restarting-daemon-swells-the-leader-and-stalls-takeovers.md) · [restore-forgets-drains-and-replacements](restore-forgets-drains-and-replacements.md) · [restore-that-starts-late-decides-epochs-again](restore-that-starts-late-decides-epochs-again.md) · [restore-turns-a-told-decision-into-a-refusal](restore-turns-a-told-decision-into-a-refusal.md) · [restored-pod-sends-daemons-to-the-wrong-server](restored-pod-sends-daemons-to-the-wrong-server.md) · [restored-pod-without-one-server-demands-a-recovery](restored-pod-without-one-server-demands-a-recovery.md) · [resume-after-begin-overlooks-created-shards](resume-after-begin-overlooks-created-shards.md) · [returning-cell-is-taken-over-twice](returning-cell-is-taken-over-twice.md) · [returning-copy-stops-a-volume-while-the-pod-is-away](returning-copy-stops-a-volume-while-the-pod-is-away.md) · [rolling-upgrade-cannot-read-a-map-with-a-drain](rolling-upgrade-cannot-read-a-map-with-a-drain.md) · [seals-wait-for-news-and-miss-epochs](seals-wait-for-news-and-miss-epochs.md) · [second-run-passes-for-the-first-and-leaves-only-its-blank-disk](second-run-passes-for-the-first-and-leaves-only-its-blank-disk.md) · [server-beyond-a-broken-ring-is-unavailable](server-beyond-a-broken-ring-is-unavailable.md) · [server-hidden-from-its-hub-is-condemned](server-hidden-from-its-hub-is-condemned.md) · [server-hidden-from-two-judges-is-condemned](server-hidden-from-two-judges-is-condemned.md) · [set-that-grew-loses-a-copy-without-an-alarm](set-that-grew-loses-a-copy-without-an-alarm.md) · [shard-created-during-a-replacement-lacks-a-copy](shard-created-during-a-replacement-lacks-a-copy.md) · [shard-goes-to-a-removed-server](shard-goes-to-a-removed-server.md) · [shard-goes-to-a-server-that-a-decided-list-dropped](shard-goes-to-a-server-that-a-decided-list-dropped.md) · [shard-keeps-a-dead-primary-after-wrong-clocks](shard-keeps-a-dead-primary-after-wrong-clocks.md) · [shards-added-after-resume-are-in-doubt](shards-added-after-resume-are-in-doubt.md) · [shards-reports-a-list-that-a-first-set-overtook](shards-reports-a-list-that-a-first-set-overtook.md) · [shards-total-reports-candidates-that-it-did-not-set](shards-total-reports-candidates-that-it-did-not-set.md) · [short-file-wipes-the-good-copies](short-file-wipes-the-good-copies.md) · [short-stall-kills-daemons-on-serve](short-stall-kills-daemons-on-serve.md) · [simulator-reads-back-before-a-verdict-is-due](simulator-reads-back-before-a-verdict-is-due.md) · [slow-disks-let-no-operator-add-a-copy](slow-disks-let-no-operator-add-a-copy.md) · [slow-disks-let-set-changes-starve-creations](slow-disks-let-set-changes-starve-creations.md) · [slow-disks-start-a-duel-of-leaders](slow-disks-start-a-duel-of-leaders.md) · [slow-restore-decides-epochs-again](slow-restore-decides-epochs-again.md) · [small-traps-of-the-commands](small-traps-of-the-commands.md) · [some-options-still-read-a-leading-zero-as-octal](some-options-still-read-a-leading-zero-as-octal.md) · [spare-that-is-drained-gives-drains-a-majority](spare-that-is-drained-gives-drains-a-majority.md) · [spared-file-is-wiped-once-the-volume-has-caught-up](spared-file-is-wiped-once-the-volume-has-caught-up.md) · [stalls-in-the-last-sweep](stalls-in-the-last-sweep.md) · [standby-begun-in-two-batches-decides-epochs-again](standby-begun-in-two-batches-decides-epochs-again.md) · [standby-begun-without-a-groups-majority-decides-epochs-again](standby-begun-without-a-groups-majority-decides-epochs-again.md) · [standby-that-attaches-in-an-outage-is-shut-out](standby-that-attaches-in-an-outage-is-shut-out.md) · [standby-that-has-begun-decides-epochs-again](standby-that-has-begun-decides-epochs-again.md) · [standby-with-a-removed-server-decides-epochs-again](standby-with-a-removed-server-decides-epochs-again.md) · [stuck-process-gains-shards](stuck-process-gains-shards.md) · [stuck-rescuer-keeps-its-groups](stuck-rescuer-keeps-its-groups.md) · [successor-forgotten-after-cut](successor-forgotten-after-cut.md) · [table-ends-at-a-passing-refusal-while-keep-alive-goes-on](table-ends-at-a-passing-refusal-while-keep-alive-goes-on.md) · [table-misses-shards-added-before-a-takeover](table-misses-shards-added-before-a-takeover.md) · [table-on-a-detour-stalls-in-a-cell-that-is-ahead](table-on-a-detour-stalls-in-a-cell-that-is-ahead.md) · [tables-stall-on-slow-disks-under-load](tables-stall-on-slow-disks-under-load.md) · [tests-fail-while-the-host-stalls](tests-fail-while-the-host-stalls.md) · [tests-take-each-others-ports](tests-take-each-others-ports.md) · [thousands-separator-moves-other-shards](thousands-separator-moves-other-shards.md) · [three-tests-hold-by-chance](three-tests-hold-by-chance.md) · [torn-write-gives-the-only-writer-io-errors](torn-write-gives-the-only-writer-io-errors.md) · [total-with-force-overwrites-created-shards-and-says-they-stay](total-with-force-overwrites-created-shards-and-says-they-stay.md) · [turn-after-a-gateway-stall-gets-eio](turn-after-a-gateway-stall-gets-eio.md) · [turn-at-a-stalled-gateway-fails](turn-at-a-stalled-gateway-fails.md) · [two-callers-without-a-shell-share-one-drain](two-callers-without-a-shell-share-one-drain.md) · [two-changes-in-c-share-one-id](two-changes-in-c-share-one-id.md) · [unread-watches-of-a-reader-cost-writers-their-calls](unread-watches-of-a-reader-cost-writers-their-calls.md) · [unread-watches-of-a-reader-take-two-gigabytes](unread-watches-of-a-reader-take-two-gigabytes.md) · [unreleased-shard-waits-longer-than-a-second](unreleased-shard-waits-longer-than-a-second.md) · [upgrade-cannot-read-a-group-that-deleted-a-shard](upgrade-cannot-read-a-group-that-deleted-a-shard.md) · [upgrade-makes-a-healthy-set-short-for-good](upgrade-makes-a-healthy-set-short-for-good.md) · [upgrade-shrinks-the-full-size-of-sets](upgrade-shrinks-the-full-size-of-sets.md) · [upgrade-takes-back-a-refusal-of-the-last-epoch](upgrade-takes-back-a-refusal-of-the-last-epoch.md) · [upgraded-pod-keeps-the-old-rollbacks](upgraded-pod-keeps-the-old-rollbacks.md) · [upgraded-pod-that-was-once-restored-drops-no-copy](upgraded-pod-that-was-once-restored-drops-no-copy.md) · [visitors-depose-a-slow-leader](visitors-depose-a-slow-leader.md) · [visitors-keep-taking-over-a-lost-log](visitors-keep-taking-over-a-lost-log.md) · [volume-goes-back-to-one-old-file](volume-goes-back-to-one-old-file.md) · [volume-ignores-an-operators-set-and-loses-a-write](volume-ignores-an-operators-set-and-loses-a-write.md) · [volume-without-its-processes-misses-a-forced-set](volume-without-its-processes-misses-a-forced-set.md) · [vouch-gives-up-between-two-tries](vouch-gives-up-between-two-tries.md) · [wait-in-sync-passes-over-a-set-that-grew](wait-in-sync-passes-over-a-set-that-grew.md) · [waiting-volumes-use-up-the-ports-of-a-healthy-one](waiting-volumes-use-up-the-ports-of-a-healthy-one.md) · [waits-begin-again-when-every-machine-reboots](waits-begin-again-when-every-machine-reboots.md) · [watch-behind-leaders-without-connections-is-late](watch-behind-leaders-without-connections-is-late.md) · [woken-cell-tells-the-blank-daemon-of-a-tenure](woken-cell-tells-the-blank-daemon-of-a-tenure.md) · [woken-leaders-old-news-voids-a-files-reach](woken-leaders-old-news-voids-a-files-reach.md) · [woken-leaders-old-news-vouches-for-blank-processes](woken-leaders-old-news-vouches-for-blank-processes.md) · [writes-before-a-disconnection-fail-in-a-takeover](writes-before-a-disconnection-fail-in-a-takeover.md) · [writes-before-an-orderly-disconnect-fail](writes-before-an-orderly-disconnect-fail.md) · [writes-of-a-host-that-lost-power-replace-its-successors](writes-of-a-host-that-lost-power-replace-its-successors.md) · [young-pod-asks-a-test-for-words](young-pod-asks-a-test-for-words.md)

## Found or mended for 0.4.0

[any-change-of-the-map-bars-a-recovery](any-change-of-the-map-bars-a-recovery.md) · [audit-misses-a-failover-told-in-part](audit-misses-a-failover-told-in-part.md) · [default-tables-give-two-runs-one-token](default-tables-give-two-runs-one-token.md) · [each-reader-searches-for-a-lost-segment](each-reader-searches-for-a-lost-segment.md) · [far-refusal-is-lost](far-refusal-is-lost.md) · [files-that-vanish-under-a-host](files-that-vanish-under-a-host.md) · [first-folders-begin-the-pod-again](first-folders-begin-the-pod-again.md) · [late-change-that-names-no-map](late-change-that-names-no-map.md) · [leader-confirms-what-a-reader-has-outdated](leader-confirms-what-a-reader-has-outdated.md) · [list-is-passed-over-by-an-old-count-of-shards](list-is-passed-over-by-an-old-count-of-shards.md) · [mismatches-with-the-system](mismatches-with-the-system.md) · [oracle-asks-for-a-sync-that-is-not-promised](oracle-asks-for-a-sync-that-is-not-promised.md) · [planted-empty-confirmation-goes-uncaught](planted-empty-confirmation-goes-uncaught.md) · [removal-takes-a-copy-that-a-lost-set-had](removal-takes-a-copy-that-a-lost-set-had.md) · [replaced-server-stops-before-it-answers](replaced-server-stops-before-it-answers.md) · [restart-of-the-map-makes-up-a-checkpoint](restart-of-the-map-makes-up-a-checkpoint.md) · [restore-names-a-copy-that-a-first-set-dropped](restore-names-a-copy-that-a-first-set-dropped.md) · [resumed-map-is-said-to-wait](resumed-map-is-said-to-wait.md) · [restored-map-passes-its-own-log](restored-map-passes-its-own-log.md) · [seal-names-a-server-never-heard-of](seal-names-a-server-never-heard-of.md) · [simulated-operator-sends-sets-to-a-pod-without-them](simulated-operator-sends-sets-to-a-pod-without-them.md) · [two-tests-hold-only-for-some-seeds](two-tests-hold-only-for-some-seeds.md) · [unread-history-counted-as-kept](unread-history-counted-as-kept.md) · [recovery-without-a-checkpoint-kept-nothing](recovery-without-a-checkpoint-kept-nothing.md) · [rivals-end-a-takeovers-wait-for-a-lost-entry](rivals-end-a-takeovers-wait-for-a-lost-entry.md) · [late-seal-keeps-a-removed-server](late-seal-keeps-a-removed-server.md) · [daemons-former-state-returns](daemons-former-state-returns.md) · [hedge-stops-at-the-second-server](hedge-stops-at-the-second-server.md) · [table-passes-for-current-after-an-outage-beside-a-slow-clock](table-passes-for-current-after-an-outage-beside-a-slow-clock.md) · [shards-keep-moving-under-a-partial-cut](shards-keep-moving-under-a-partial-cut.md) · [watch-behind-cut-leaders-is-late](watch-behind-cut-leaders-is-late.md) · [announced-restart-keeps-a-tag](announced-restart-keeps-a-tag.md) · [auditor-withholds-a-shard-through-a-late-seal](auditor-withholds-a-shard-through-a-late-seal.md) · [cell-of-stuck-loops-is-not-rescued](cell-of-stuck-loops-is-not-rescued.md) · [cells-disagree-on-when-to-vouch](cells-disagree-on-when-to-vouch.md) · [follower-forgets-a-leader-whose-stamps-are-ahead](follower-forgets-a-leader-whose-stamps-are-ahead.md) · [late-pulse-revives-the-dead](late-pulse-revives-the-dead.md) · [move-in-a-cut-pod-drops-every-detour](move-in-a-cut-pod-drops-every-detour.md) · [new-leader-is-heard-of-after-its-seal](new-leader-is-heard-of-after-its-seal.md) · [old-copies-test-raced-with-a-refill](old-copies-test-raced-with-a-refill.md) · [oracle-orders-branches-by-ballot](oracle-orders-branches-by-ballot.md) · [serve-kept-old-sets](serve-kept-old-sets.md) · [stop-deadlocks-in-the-allocator](stop-deadlocks-in-the-allocator.md) · [suspect-daemon-passes-for-sound](suspect-daemon-passes-for-sound.md) · [undecided-record-hides-the-last-on-full-disks](undecided-record-hides-the-last-on-full-disks.md) · [visitors-evict-a-working-leader](visitors-evict-a-working-leader.md) · [new-volume-has-a-deleted-volumes-blocks](new-volume-has-a-deleted-volumes-blocks.md) · [random-block-faults-can-need-an-operator](random-block-faults-can-need-an-operator.md) · [auditor-misses-a-renewal-by-a-seal](auditor-misses-a-renewal-by-a-seal.md) · [answering-servers-are-called-silent](answering-servers-are-called-silent.md) · [copy-that-is-slow-to-connect-never-rejoins](copy-that-is-slow-to-connect-never-rejoins.md) · [failed-change-leaves-a-list-behind](failed-change-leaves-a-list-behind.md) · [fault-fails-while-a-server-is-added](fault-fails-while-a-server-is-added.md) · [late-takeover-gives-its-epoch-up](late-takeover-gives-its-epoch-up.md) · [one-undrain-ends-two-drains](one-undrain-ends-two-drains.md) · [out-of-sync-covers-shards-not-taken-over](out-of-sync-covers-shards-not-taken-over.md) · [read-back-meets-a-hand-over](read-back-meets-a-hand-over.md) · [refused-table-becomes-its-programs-run](refused-table-becomes-its-programs-run.md) · [relabelling-takes-the-third-zone-away](relabelling-takes-the-third-zone-away.md) · [request-id-creates-a-second-shard](request-id-creates-a-second-shard.md) · [restart-reports-servers-dead](restart-reports-servers-dead.md) · [scrub-fills-a-tail-one-entry-at-a-time](scrub-fills-a-tail-one-entry-at-a-time.md) · [shard-goes-home-in-a-restart](shard-goes-home-in-a-restart.md) · [shard-is-created-in-one-zone](shard-is-created-in-one-zone.md) · [shard-is-created-on-drained-servers](shard-is-created-on-drained-servers.md) · [simulated-client-reads-a-shard-that-was-lost](simulated-client-reads-a-shard-that-was-lost.md) · [simulated-operator-never-ends-a-doubt](simulated-operator-never-ends-a-doubt.md) · [simulated-rollback-erases-its-own-evidence](simulated-rollback-erases-its-own-evidence.md) · [verdict-on-a-cell-of-one-comes-late](verdict-on-a-cell-of-one-comes-late.md)

## Mended in 0.3.0

Worst first. Each says how it showed, its cause, its fix and its test. Those that are still open are among [the known issues](../../README.md#known-issues).

| Cause | Bugs |
|---|---|
| A fork does not meet the old branch | [recover-while-the-new-cell-is-down-decides-twice](recover-while-the-new-cell-is-down-decides-twice.md) · [recover-ignores-what-other-lost-groups-show](recover-ignores-what-other-lost-groups-show.md) · [fork-leaves-out-a-member-that-answers](fork-leaves-out-a-member-that-answers.md) · [fork-leaves-out-a-member-that-lags](fork-leaves-out-a-member-that-lags.md) · [returning-memory-undoes-a-second-recovery](returning-memory-undoes-a-second-recovery.md) · [rollbacks-beyond-a-minority-are-not-honoured](rollbacks-beyond-a-minority-are-not-honoured.md) · [later-restore-goes-back-a-year](later-restore-goes-back-a-year.md) · [old-copies-of-every-process-dir-pass-a-roll-call](old-copies-of-every-process-dir-pass-a-roll-call.md) · [old-images-of-every-server-pass-a-roll-call](old-images-of-every-server-pass-a-roll-call.md) · [woken-process-excuses-a-server-that-moved-groups](woken-process-excuses-a-server-that-moved-groups.md) · [fork-names-a-record-that-lost](fork-names-a-record-that-lost.md) · [recovery-takes-up-a-dead-branch](recovery-takes-up-a-dead-branch.md) · [roll-call-excuses-those-who-alone-knew](roll-call-excuses-those-who-alone-knew.md) · [restores-that-share-no-count-go-back](restores-that-share-no-count-go-back.md) · [recovery-takes-up-a-long-dead-branch](recovery-takes-up-a-long-dead-branch.md) · [wait-for-the-absent-ends-early](wait-for-the-absent-ends-early.md) |
| A recovery gives up too much | [recover-drops-all-history-on-a-failed-read](recover-drops-all-history-on-a-failed-read.md) · [recover-loses-more-than-it-shows](recover-loses-more-than-it-shows.md) · [recovery-calls-epochs-known-that-no-disk-has](recovery-calls-epochs-known-that-no-disk-has.md) · [long-silence-ends-a-removal-that-loses-history](long-silence-ends-a-removal-that-loses-history.md) · [recovery-calls-unread-epochs-known](recovery-calls-unread-epochs-known.md) · [vouch-promises-a-log-that-nobody-has-read](vouch-promises-a-log-that-nobody-has-read.md) · [silence-ends-the-removal-of-a-survivor](silence-ends-the-removal-of-a-survivor.md) · [removal-of-a-down-server-gives-up-history](removal-of-a-down-server-gives-up-history.md) · [second-fork-loses-more-than-was-confirmed](second-fork-loses-more-than-was-confirmed.md) · [second-recovery-overstates-its-loss](second-recovery-overstates-its-loss.md) · [recovery-calls-epochs-known-whose-archive-is-away](recovery-calls-epochs-known-whose-archive-is-away.md) · [recover-ignores-logs-beyond-the-journal](recover-ignores-logs-beyond-the-journal.md) · [old-confirmation-consents-to-a-later-loss](old-confirmation-consents-to-a-later-loss.md) · [restart-of-the-map-strands-moved-groups](restart-of-the-map-strands-moved-groups.md) · [one-lost-checkpoint-hides-sound-history](one-lost-checkpoint-hides-sound-history.md) · [loser-wins-beyond-a-hole](loser-wins-beyond-a-hole.md) · [recovery-forgets-a-refusal](recovery-forgets-a-refusal.md) · [recovery-misses-a-fork-of-the-last-release](recovery-misses-a-fork-of-the-last-release.md) · [recovery-stops-at-a-hole-in-the-last-segment](recovery-stops-at-a-hole-in-the-last-segment.md) · [recovery-takes-a-hung-member-for-a-spare](recovery-takes-a-hung-member-for-a-spare.md) · [recovery-without-a-checkpoint-hides-history-that-returns](recovery-without-a-checkpoint-hides-history-that-returns.md) · [recovery-ignores-the-cell-that-a-group-has-left](recovery-ignores-the-cell-that-a-group-has-left.md) · [removal-ends-while-a-former-cell-is-silent](removal-ends-while-a-former-cell-is-silent.md) · [refilled-history-stays-unavailable-for-a-minute](refilled-history-stays-unavailable-for-a-minute.md) · [stale-spare-hides-a-former-cell](stale-spare-hides-a-former-cell.md) · [last-release-recovers-without-the-former-cell](last-release-recovers-without-the-former-cell.md) |
| A disk's error is misread | [failed-reads-end-a-removal-that-loses-history](failed-reads-end-a-removal-that-loses-history.md) · [read-error-at-start-erases-the-journal](read-error-at-start-erases-the-journal.md) · [failed-sync-forgets-an-unreadable-journal](failed-sync-forgets-an-unreadable-journal.md) · [clean-stop-after-a-failed-write-back-loses-history](clean-stop-after-a-failed-write-back-loses-history.md) · [scrub-stops-at-a-bad-sector](scrub-stops-at-a-bad-sector.md) · [unreadable-sector-stops-the-scrub](unreadable-sector-stops-the-scrub.md) · [storage-that-keeps-a-probe-passes-for-working](storage-that-keeps-a-probe-passes-for-working.md) · [failed-seek-counts-as-readable](failed-seek-counts-as-readable.md) |
| Copies are miscounted | [archive-that-lost-files-counts-as-whole](archive-that-lost-files-counts-as-whole.md) · [restored-memory-with-short-logs-counts-as-whole](restored-memory-with-short-logs-counts-as-whole.md) · [disks-replaced-by-the-runbook-lose-the-map](disks-replaced-by-the-runbook-lose-the-map.md) · [replace-takes-the-maps-majority](replace-takes-the-maps-majority.md) · [memory-that-votes-is-replaced-as-dead](memory-that-votes-is-replaced-as-dead.md) · [lagging-memory-overwrites-the-last-sound-copy](lagging-memory-overwrites-the-last-sound-copy.md) · [catch-up-that-ends-within-an-entry-loses-history](catch-up-that-ends-within-an-entry-loses-history.md) · [memory-that-gives-no-read-counts-as-whole](memory-that-gives-no-read-counts-as-whole.md) · [groups-without-their-archives-pass-for-leaderless](groups-without-their-archives-pass-for-leaderless.md) · [truncated-log-counts-as-whole](truncated-log-counts-as-whole.md) · [wiped-entry-is-lost-from-the-last-buffer](wiped-entry-is-lost-from-the-last-buffer.md) · [replacements-together-take-the-majority](replacements-together-take-the-majority.md) · [replacement-of-a-restarting-server-is-not-counted](replacement-of-a-restarting-server-is-not-counted.md) · [removal-ends-before-a-recovery-has-filled-its-members](removal-ends-before-a-recovery-has-filled-its-members.md) · [groups-move-onto-servers-that-await-swaps](groups-move-onto-servers-that-await-swaps.md) · [added-rack-gets-whole-groups](added-rack-gets-whole-groups.md) |
| Backups and files | [nightly-backup-destroys-the-only-copy](nightly-backup-destroys-the-only-copy.md) · [backup-on-full-disks-breaks-its-chain](backup-on-full-disks-breaks-its-chain.md) · [incremental-backups-never-fetch-history-that-returned](incremental-backups-never-fetch-history-that-returned.md) · [backup-calls-unavailable-history-lost](backup-calls-unavailable-history-lost.md) · [power-cut-empties-a-new-pods-settings](power-cut-empties-a-new-pods-settings.md) · [init-deletes-the-folder-that-it-refuses](init-deletes-the-folder-that-it-refuses.md) · [destroying-a-copy-takes-the-originals-witnesses](destroying-a-copy-takes-the-originals-witnesses.md) · [backup-excuses-history-lost-after-a-restore](backup-excuses-history-lost-after-a-restore.md) · [backup-on-full-disks-lacks-the-last-epoch](backup-on-full-disks-lacks-the-last-epoch.md) · [destroy-deletes-a-backup-in-the-pods-folder](destroy-deletes-a-backup-in-the-pods-folder.md) · [down-hides-a-stop-that-was-not-clean](down-hides-a-stop-that-was-not-clean.md) · [moved-pod-loses-its-witnesses](moved-pod-loses-its-witnesses.md) · [full-backup-takes-a-running-incrementals-base](full-backup-takes-a-running-incrementals-base.md) · [backup-drops-what-a-recovery-kept-beyond-a-hole](backup-drops-what-a-recovery-kept-beyond-a-hole.md) |
| The last copy in sync | [removal-takes-the-last-copy-in-sync](removal-takes-the-last-copy-in-sync.md) · [replace-takes-the-last-copy-in-sync](replace-takes-the-last-copy-in-sync.md) · [recovery-names-a-dropped-copy](recovery-names-a-dropped-copy.md) · [forgotten-id-is-given-to-a-blank-server](forgotten-id-is-given-to-a-blank-server.md) · [dropped-server-is-named-by-a-passed-over-value](dropped-server-is-named-by-a-passed-over-value.md) · [blank-server-stays-in-sets-after-any-loss](blank-server-stays-in-sets-after-any-loss.md) · [leaving-primary-stops-its-volume](leaving-primary-stops-its-volume.md) · [recovery-names-a-copy-that-needs-no-other](recovery-names-a-copy-that-needs-no-other.md) · [replaced-server-returns-to-its-set](replaced-server-returns-to-its-set.md) · [swap-ends-when-the-old-machine-returns](swap-ends-when-the-old-machine-returns.md) · [old-leader-keeps-a-replaced-server-in-its-sets](old-leader-keeps-a-replaced-server-in-its-sets.md) · [old-process-stops-an-upgraded-pod](old-process-stops-an-upgraded-pod.md) · [stub-reaches-a-notice-and-ends-a-swap](stub-reaches-a-notice-and-ends-a-swap.md) · [old-process-forgets-that-it-is-too-old](old-process-forgets-that-it-is-too-old.md) · [replace-in-mid-roll-is-refused-by-chance](replace-in-mid-roll-is-refused-by-chance.md) · [drain-returns-before-a-decided-move](drain-returns-before-a-decided-move.md) · [leaving-primary-cannot-drop-its-dead-peer](leaving-primary-cannot-drop-its-dead-peer.md) · [any-proposal-ends-the-wait-after-a-loss](any-proposal-ends-the-wait-after-a-loss.md) · [doctor-blames-live-candidates](doctor-blames-live-candidates.md) · [removal-takes-a-last-copy-whose-set-it-refused](removal-takes-a-last-copy-whose-set-it-refused.md) · [removal-takes-a-last-copy-whose-first-set-it-refused](removal-takes-a-last-copy-whose-first-set-it-refused.md) · [new-leader-forgets-that-a-removal-must-wait](new-leader-forgets-that-a-removal-must-wait.md) · [refused-first-set-bars-every-removal](refused-first-set-bars-every-removal.md) · [leader-falls-before-a-removal-notes-its-wait](leader-falls-before-a-removal-notes-its-wait.md) · [refused-list-hides-a-last-copy](refused-list-hides-a-last-copy.md) · [restarted-pod-takes-a-dead-copy-for-a-live-one](restarted-pod-takes-a-dead-copy-for-a-live-one.md) · [last-release-leads-and-a-removal-takes-the-last-copy](last-release-leads-and-a-removal-takes-the-last-copy.md) · [removal-passes-an-old-process-that-the-command-cannot-reach](removal-passes-an-old-process-that-the-command-cannot-reach.md) · [failed-replacement-shuts-the-last-copy-out](failed-replacement-shuts-the-last-copy-out.md) · [leaving-primary-cannot-drop-its-peer-before-the-upgrade](leaving-primary-cannot-drop-its-peer-before-the-upgrade.md) · [set-of-leavers-shrinks-to-a-removed-server](set-of-leavers-shrinks-to-a-removed-server.md) |
| Changes that are refused, repeated or misdirected | [refused-shards-force-has-changed-the-sets](refused-shards-force-has-changed-the-sets.md) · [forced-set-is-refused-without-a-reason](forced-set-is-refused-without-a-reason.md) · [bad-input-moves-shards](bad-input-moves-shards.md) · [late-try-undoes-a-later-change](late-try-undoes-a-later-change.md) · [stalled-server-undoes-a-later-change](stalled-server-undoes-a-later-change.md) · [another-pods-map-takes-over](another-pods-map-takes-over.md) · [client-adopts-another-pod](client-adopts-another-pod.md) · [reused-address-takes-a-call](reused-address-takes-a-call.md) · [who-owns-takes-a-word-for-shard-0](who-owns-takes-a-word-for-shard-0.md) · [unanswered-confirmation-passes-for-a-refusal](unanswered-confirmation-passes-for-a-refusal.md) · [added-shards-have-only-removed-candidates](added-shards-have-only-removed-candidates.md) · [newcomer-gets-the-settings-of-init](newcomer-gets-the-settings-of-init.md) [undrain-trusts-a-status-that-lags](undrain-trusts-a-status-that-lags.md) · [replace-ships-the-memory-of-init](replace-ships-the-memory-of-init.md) · [replaced-server-is-asked-for-its-settings](replaced-server-is-asked-for-its-settings.md) · [like-makes-a-relative-archive-absolute](like-makes-a-relative-archive-absolute.md) · [upgrade-ends-while-a-memory-host-is-old-or-down](upgrade-ends-while-a-memory-host-is-old-or-down.md) |
| An old map, and untrue refusals | [old-map-gives-shards-to-former-candidates](old-map-gives-shards-to-former-candidates.md) · [at-once-through-an-old-map](at-once-through-an-old-map.md) · [old-map-keeps-a-dropped-primary](old-map-keeps-a-dropped-primary.md) · [old-map-calls-a-good-request-malformed](old-map-calls-a-good-request-malformed.md) · [refused-by-an-old-map-and-then-wins](refused-by-an-old-map-and-then-wins.md) · [refused-try-wins-later](refused-try-wins-later.md) · [at-once-is-unavailable-in-a-healthy-pod](at-once-is-unavailable-in-a-healthy-pod.md) · [late-seal-keeps-a-former-candidate](late-seal-keeps-a-former-candidate.md) · [primary-outside-its-set](primary-outside-its-set.md) · [woken-leader-refuses-a-timely-proposal](woken-leader-refuses-a-timely-proposal.md) · [log-names-a-map-that-no-notice-has](log-names-a-map-that-no-notice-has.md) · [lasting-refusals-fill-a-group](lasting-refusals-fill-a-group.md) · [lost-map-leaves-shards-without-primaries](lost-map-leaves-shards-without-primaries.md) · [lost-map-passes-proposals-over](lost-map-passes-proposals-over.md) |
| Runs and tokens | [two-runs-act-as-one-primary](two-runs-act-as-one-primary.md) · [woken-old-run-ends-the-new-one](woken-old-run-ends-the-new-one.md) · [replaced-machine-passes-for-its-successor](replaced-machine-passes-for-its-successor.md) · [replaced-machine-passes-for-a-successor-of-its-name](replaced-machine-passes-for-a-successor-of-its-name.md) · [table-keeps-a-token-that-the-pod-refuses](table-keeps-a-token-that-the-pod-refuses.md) · [table-in-a-backlog-passes-for-current](table-in-a-backlog-passes-for-current.md) · [run-that-hung-between-its-calls-ends-the-new-one](run-that-hung-between-its-calls-ends-the-new-one.md) · [restart-during-a-loss-keeps-its-tag](restart-during-a-loss-keeps-its-tag.md) · [runs-lose-their-order-in-a-reboot](runs-lose-their-order-in-a-reboot.md) · [run-is-answered-before-it-is-kept](run-is-answered-before-it-is-kept.md) · [forked-worker-inherits-a-life](forked-worker-inherits-a-life.md) · [keep-alive-dies-with-a-replaced-table](keep-alive-dies-with-a-replaced-table.md) · [daemon-that-calls-a-starting-process-is-called-old](daemon-that-calls-a-starting-process-is-called-old.md) · [watch-of-shards-hides-a-new-tenure](watch-of-shards-hides-a-new-tenure.md) · [skips-of-two-streams-overlap](skips-of-two-streams-overlap.md) · [late-leaving-ends-a-newer-run](late-leaving-ends-a-newer-run.md) · [leap-hides-a-queue-from-a-table](leap-hides-a-queue-from-a-table.md) · [ignored-leaving-delays-a-dead-daemons-failover](ignored-leaving-delays-a-dead-daemons-failover.md) · [namesake-is-named-at-each-start](namesake-is-named-at-each-start.md) · [second-successor-has-the-firsts-generation](second-successor-has-the-firsts-generation.md) · [lag-outlives-the-time-it-was-measured-by](lag-outlives-the-time-it-was-measured-by.md) |
| The block device | [empty-copy-wipes-the-good-ones](empty-copy-wipes-the-good-ones.md) · [dead-clients-write-undoes-the-next-clients](dead-clients-write-undoes-the-next-clients.md) · [failed-sync-leaves-a-stale-copy-in-sync](failed-sync-leaves-a-stale-copy-in-sync.md) · [left-out-copy-passes-for-equal](left-out-copy-passes-for-equal.md) · [one-slow-read-keeps-a-volume-in-doubt](one-slow-read-keeps-a-volume-in-doubt.md) · [unmounted-last-copy-loses-its-writes](unmounted-last-copy-loses-its-writes.md) · [blank-last-copy-is-believed-after-a-recovery](blank-last-copy-is-believed-after-a-recovery.md) · [missing-disk-passes-for-an-empty-one](missing-disk-passes-for-an-empty-one.md) · [blank-files-count-as-an-answer](blank-files-count-as-an-answer.md) |
| Crashes | [year-old-beat-crashes-whoever-reads-it](year-old-beat-crashes-whoever-reads-it.md) · [full-dev-shm-kills-processes](full-dev-shm-kills-processes.md) · [one-ping-takes-a-gigabyte](one-ping-takes-a-gigabyte.md) · [table-calls-back-after-it-is-destroyed](table-calls-back-after-it-is-destroyed.md) · [commands-abort-on-a-full-disk](commands-abort-on-a-full-disk.md) · [checkpoint-that-misplaces-itself-keeps-a-leader-searching](checkpoint-that-misplaces-itself-keeps-a-leader-searching.md) |
| Ways in | [local-user-takes-a-link-to-the-memory](local-user-takes-a-link-to-the-memory.md) · [local-user-freezes-both-daemons](local-user-freezes-both-daemons.md) · [added-server-revives-a-retired-token](added-server-revives-a-retired-token.md) · [stranger-owns-every-volume](stranger-owns-every-volume.md) · [expired-certificate-keeps-its-role](expired-certificate-keeps-its-role.md) |
| Strangers | [strangers-lock-newcomers-out](strangers-lock-newcomers-out.md) · [strangers-hoard-refused-calls](strangers-hoard-refused-calls.md) · [strangers-fail-health-checks](strangers-fail-health-checks.md) · [priority-frames-stall-the-api](priority-frames-stall-the-api.md) · [silent-strangers-fill-a-daemon](silent-strangers-fill-a-daemon.md) · [local-user-takes-the-ram-folder](local-user-takes-the-ram-folder.md) · [local-user-blocks-tenure-up](local-user-blocks-tenure-up.md) · [handshakes-from-its-own-address-keep-a-client-out](handshakes-from-its-own-address-keep-a-client-out.md) |
| One reader harms all | [status-calls-kill-the-leaders](status-calls-kill-the-leaders.md) · [one-read-stalls-every-leader-in-turn](one-read-stalls-every-leader-in-turn.md) · [unread-replies-lock-everyone-out](unread-replies-lock-everyone-out.md) · [cancelled-watches-fill-the-leader](cancelled-watches-fill-the-leader.md) · [future-watches-block-all-new-watches](future-watches-block-all-new-watches.md) · [future-watches-fill-the-fanout-caches](future-watches-fill-the-fanout-caches.md) · [values-ahead-stall-every-successor](values-ahead-stall-every-successor.md) · [large-state-stalls-its-leader](large-state-stalls-its-leader.md) · [excerpt-stalls-its-leader](excerpt-stalls-its-leader.md) · [junk-frames-keep-others-waiting](junk-frames-keep-others-waiting.md) · [modest-crowd-takes-every-reserve](modest-crowd-takes-every-reserve.md) · [readers-bytes-end-others-calls](readers-bytes-end-others-calls.md) · [writers-connections-shut-admins-out](writers-connections-shut-admins-out.md) · [largest-calls-hold-up-the-api](largest-calls-hold-up-the-api.md) · [held-back-bytes-keep-a-modest-call-waiting](held-back-bytes-keep-a-modest-call-waiting.md) · [one-role-fills-a-server](one-role-fills-a-server.md) · [many-connections-keep-a-modest-call-waiting](many-connections-keep-a-modest-call-waiting.md) |
| Reloads | [reload-of-the-authority-moves-shards](reload-of-the-authority-moves-shards.md) · [reload-takes-an-expired-certificate](reload-takes-an-expired-certificate.md) · [reload-reports-a-pod-key-that-it-does-not-use](reload-reports-a-pod-key-that-it-does-not-use.md) |
| A memory that answers, and does not work | [power-cut-and-one-full-disk](power-cut-and-one-full-disk.md) · [power-cut-and-one-hung-disk](power-cut-and-one-hung-disk.md) · [hung-hosts-pile-up-unnoticed](hung-hosts-pile-up-unnoticed.md) · [one-hung-host-stops-takeovers-on-slow-disks](one-hung-host-stops-takeovers-on-slow-disks.md) · [one-hung-spare-bars-recovery](one-hung-spare-bars-recovery.md) · [stuck-disk-silences-its-host](stuck-disk-silences-its-host.md) · [leader-that-cannot-commit-never-gives-way](leader-that-cannot-commit-never-gives-way.md) · [hung-disk-stalls-a-recovery-in-silence](hung-disk-stalls-a-recovery-in-silence.md) · [hung-archive-bars-a-restart](hung-archive-bars-a-restart.md) · [hung-disk-bars-a-stop](hung-disk-bars-a-stop.md) · [hung-disk-holds-calls-for-a-minute](hung-disk-holds-calls-for-a-minute.md) · [leader-counts-on-a-blank-member](leader-counts-on-a-blank-member.md) · [pod-map-on-bad-disks](pod-map-on-bad-disks.md) |
| History outgrows its room | [refill-outruns-the-archive-and-fills-disks](refill-outruns-the-archive-and-fills-disks.md) · [one-dead-server-fills-the-disks-of-its-cell](one-dead-server-fills-the-disks-of-its-cell.md) · [recovery-fills-every-disk-that-has-an-archive](recovery-fills-every-disk-that-has-an-archive.md) · [recovered-group-needs-its-archive-to-seal](recovered-group-needs-its-archive-to-seal.md) · [restore-ignores-the-archive](restore-ignores-the-archive.md) · [log-ends-at-8-tib](log-ends-at-8-tib.md) · [checkpoint-too-large-stops-the-group](checkpoint-too-large-stops-the-group.md) · [settled-state-outgrows-a-checkpoint](settled-state-outgrows-a-checkpoint.md) · [full-disks-hide-decided-values](full-disks-hide-decided-values.md) · [failing-syncs-stop-reads-of-history](failing-syncs-stop-reads-of-history.md) · [slow-archives-fail-a-read-at-once](slow-archives-fail-a-read-at-once.md) · [full-disks-hide-all-that-a-recovery-kept](full-disks-hide-all-that-a-recovery-kept.md) · [full-disks-hide-a-last-record-without-its-majority](full-disks-hide-a-last-record-without-its-majority.md) · [memory-runs-out-of-spaces](memory-runs-out-of-spaces.md) · [block-daemon-with-many-volumes-hangs-in-silence](block-daemon-with-many-volumes-hangs-in-silence.md) |
| Waits and work that begin again | [pod-map-with-a-past-is-never-repaired](pod-map-with-a-past-is-never-repaired.md) · [power-cut-while-groups-move](power-cut-while-groups-move.md) · [cold-start-never-ends](cold-start-never-ends.md) · [waits-begin-again-with-each-leader](waits-begin-again-with-each-leader.md) · [process-with-short-stalls-never-takes-over](process-with-short-stalls-never-takes-over.md) · [restart-during-a-fill-leaves-memories-never-whole](restart-during-a-fill-leaves-memories-never-whole.md) · [long-catch-up-begins-again-with-each-leader](long-catch-up-begins-again-with-each-leader.md) · [wait-after-a-recovery-begins-again-with-each-leader](wait-after-a-recovery-begins-again-with-each-leader.md) · [starved-heirs-wait-many-times-over](starved-heirs-wait-many-times-over.md) · [map-stays-in-the-first-cells](map-stays-in-the-first-cells.md) · [map-waits-again-after-a-power-cut](map-waits-again-after-a-power-cut.md) · [pod-map-never-admits-its-heirs](pod-map-never-admits-its-heirs.md) · [many-reboots-cost-sound-disks-their-votes](many-reboots-cost-sound-disks-their-votes.md) · [waits-begin-again-when-every-process-restarts](waits-begin-again-when-every-process-restarts.md) · [map-keeps-a-dead-memory-while-its-reconcilers-restart](map-keeps-a-dead-memory-while-its-reconcilers-restart.md) · [removal-waits-again-with-each-leader](removal-waits-again-with-each-leader.md) |
| Clocks, and measures that go stale | [suspended-machine-is-never-heard-again](suspended-machine-is-never-heard-again.md) · [one-slow-clock-stops-moves-and-tables](one-slow-clock-stops-moves-and-tables.md) · [running-watches-crawl-through-a-leap](running-watches-crawl-through-a-leap.md) · [one-slow-read-stretches-timeouts-for-good](one-slow-read-stretches-timeouts-for-good.md) · [old-beat-revives-a-dead-server](old-beat-revives-a-dead-server.md) · [start-under-a-fast-clock-doubles-the-failover](start-under-a-fast-clock-doubles-the-failover.md) · [dead-slow-disk-puts-calls-off](dead-slow-disk-puts-calls-off.md) · [watch-remembers-old-ticks](watch-remembers-old-ticks.md) · [second-recovery-blames-the-clocks](second-recovery-blames-the-clocks.md) · [short-stall-makes-a-call-miss-its-deadline](short-stall-makes-a-call-miss-its-deadline.md) · [call-waits-to-the-last-for-a-tick-beyond-its-deadline](call-waits-to-the-last-for-a-tick-beyond-its-deadline.md) · [table-on-a-queued-link-passes-for-current](table-on-a-queued-link-passes-for-current.md) · [coming-epoch-is-refused-beside-a-log-that-is-ahead](coming-epoch-is-refused-beside-a-log-that-is-ahead.md) · [coming-epoch-is-one-that-a-recovery-gave-up](coming-epoch-is-one-that-a-recovery-gave-up.md) · [coming-epoch-is-refused-under-the-last-release](coming-epoch-is-refused-under-the-last-release.md) · [proposal-at-the-furthest-epoch-is-unavailable](proposal-at-the-furthest-epoch-is-unavailable.md) · [proposal-made-after-a-stall-gives-up-before-its-tick](proposal-made-after-a-stall-gives-up-before-its-tick.md) · [server-in-a-small-cell-goes-by-its-own-clock](server-in-a-small-cell-goes-by-its-own-clock.md) · [client-goes-by-the-clocks-of-its-servers-cell](client-goes-by-the-clocks-of-its-servers-cell.md) · [table-passes-for-current-in-a-cell-that-is-behind](table-passes-for-current-in-a-cell-that-is-behind.md) · [table-at-an-unready-server-says-stalled](table-at-an-unready-server-says-stalled.md) · [unready-server-lets-an-old-table-pass-for-current](unready-server-lets-an-old-table-pass-for-current.md) · [one-fast-clock-prolongs-a-recovery](one-fast-clock-prolongs-a-recovery.md) · [doctor-judges-a-group-by-another-cells-time](doctor-judges-a-group-by-another-cells-time.md) · [table-behind-caches-stalls-in-a-cell-that-is-ahead](table-behind-caches-stalls-in-a-cell-that-is-ahead.md) · [time-swings-in-a-cell-that-is-ahead](time-swings-in-a-cell-that-is-ahead.md) · [late-process-holds-calls-for-half-a-minute](late-process-holds-calls-for-half-a-minute.md) · [late-process-gives-up-on-slow-disks](late-process-gives-up-on-slow-disks.md) · [late-process-holds-a-status-for-half-a-minute](late-process-holds-a-status-for-half-a-minute.md) |
| Nobody checks that a rescue worked | [new-leader-that-cannot-commit-keeps-old-mates-out](new-leader-that-cannot-commit-keeps-old-mates-out.md) · [dead-cell-waits-for-a-rescuer-that-cannot-reach-it](dead-cell-waits-for-a-rescuer-that-cannot-reach-it.md) · [verdicts-of-a-cut-leader-reach-nobody](verdicts-of-a-cut-leader-reach-nobody.md) · [crash-loop-keeps-the-rescuer-out](crash-loop-keeps-the-rescuer-out.md) · [dead-server-in-a-dark-cell-keeps-its-shards](dead-server-in-a-dark-cell-keeps-its-shards.md) · [leader-that-takes-no-connection-is-never-bypassed](leader-that-takes-no-connection-is-never-bypassed.md) · [stuck-leader-keeps-outsiders-away](stuck-leader-keeps-outsiders-away.md) · [back-off-outlives-its-rescue](back-off-outlives-its-rescue.md) · [stale-route-waits-for-gossip](stale-route-waits-for-gossip.md) · [cell-that-takes-no-connection-is-never-bypassed](cell-that-takes-no-connection-is-never-bypassed.md) · [second-visitor-is-crowded-out](second-visitor-is-crowded-out.md) · [cell-without-connections-or-its-neighbours-memories-finds-no-way](cell-without-connections-or-its-neighbours-memories-finds-no-way.md) · [restart-in-a-broken-ring-leaves-a-cell-unreached](restart-in-a-broken-ring-leaves-a-cell-unreached.md) · [stand-in-keeps-the-place-of-a-cell-that-returns](stand-in-keeps-the-place-of-a-cell-that-returns.md) · [stand-in-gives-way-for-ever](stand-in-gives-way-for-ever.md) · [python-keep-alive-hangs-after-a-reset](python-keep-alive-hangs-after-a-reset.md) · [python-hedges-go-to-servers-that-are-gone](python-hedges-go-to-servers-that-are-gone.md) · [dead-cell-without-its-first-memories-is-judged-late](dead-cell-without-its-first-memories-is-judged-late.md) |
| Duels | [beat-overflows-its-slot](beat-overflows-its-slot.md) · [two-cut-leaders-bury-a-healthy-cell](two-cut-leaders-bury-a-healthy-cell.md) · [busy-leaders-are-deposed-with-no-fault](busy-leaders-are-deposed-with-no-fault.md) · [slow-memories-make-healthy-leaders-duel](slow-memories-make-healthy-leaders-duel.md) · [late-leaders-duel-on-some-slow-disks](late-leaders-duel-on-some-slow-disks.md) · [moving-group-loses-its-old-cell](moving-group-loses-its-old-cell.md) · [split-cell-with-full-disks-never-rests](split-cell-with-full-disks-never-rests.md) · [healed-cut-deposes-a-working-leader](healed-cut-deposes-a-working-leader.md) · [crash-loop-of-one-process-slows-every-failover](crash-loop-of-one-process-slows-every-failover.md) |
| No way forward or back | [one-death-stops-a-move-for-good](one-death-stops-a-move-for-good.md) · [stale-member-bars-recovery-after-a-move](stale-member-bars-recovery-after-a-move.md) · [one-death-during-a-recovery-stops-the-group](one-death-during-a-recovery-stops-the-group.md) · [takeovers-repeat-for-ever-over-a-spares-buffer](takeovers-repeat-for-ever-over-a-spares-buffer.md) · [one-dead-server-bars-recovery-after-a-power-cut](one-dead-server-bars-recovery-after-a-power-cut.md) · [new-pod-cannot-pass-a-roll-call](new-pod-cannot-pass-a-roll-call.md) · [disk-that-fails-in-mid-fork-needs-an-operator](disk-that-fails-in-mid-fork-needs-an-operator.md) · [move-through-an-old-relay-never-ends](move-through-an-old-relay-never-ends.md) · [vouch-goes-by-a-report-that-missed-a-memory](vouch-goes-by-a-report-that-missed-a-memory.md) |
| One server's word is final | [search-never-looks-beyond-its-standbys](search-never-looks-beyond-its-standbys.md) · [candidates-calls-are-never-hedged](candidates-calls-are-never-hedged.md) · [one-server-without-the-token-ends-a-client](one-server-without-the-token-ends-a-client.md) · [watch-covers-only-two-sides-of-a-cut](watch-covers-only-two-sides-of-a-cut.md) · [python-detours-stall-a-watch](python-detours-stall-a-watch.md) · [watches-take-the-main-link-from-each-other](watches-take-the-main-link-from-each-other.md) · [candidates-of-a-dead-group-starve-a-python-client](candidates-of-a-dead-group-starve-a-python-client.md) · [one-way-cut-sends-hedges-to-the-wrong-side](one-way-cut-sends-hedges-to-the-wrong-side.md) |
| Slow is taken for dead | [clients-never-finish-on-a-narrow-link](clients-never-finish-on-a-narrow-link.md) · [python-watch-from-the-past-starts-over](python-watch-from-the-past-starts-over.md) · [slow-pod-stops-every-takeover-of-a-volume](slow-pod-stops-every-takeover-of-a-volume.md) · [timely-proposal-loses-its-turn](timely-proposal-loses-its-turn.md) · [late-proposer-loses-its-turn-in-a-mass-fault](late-proposer-loses-its-turn-in-a-mass-fault.md) · [unawaited-proposer-loses-its-turn](unawaited-proposer-loses-its-turn.md) · [slow-hedge-is-never-waited-for](slow-hedge-is-never-waited-for.md) · [calls-never-end-among-unready-servers](calls-never-end-among-unready-servers.md) · [hedge-misses-a-rescuer-that-is-not-ready](hedge-misses-a-rescuer-that-is-not-ready.md) · [map-replaces-a-member-that-is-merely-slow](map-replaces-a-member-that-is-merely-slow.md) · [python-watch-goes-to-and-fro](python-watch-goes-to-and-fro.md) · [python-watch-starves-while-hedges-move-its-client](python-watch-starves-while-hedges-move-its-client.md) |
| Volumes stop beside good copies | [hung-disk-blocks-the-daemons-port](hung-disk-blocks-the-daemons-port.md) · [volumes-stop-while-their-copies-live](volumes-stop-while-their-copies-live.md) · [gateway-without-a-table-hangs](gateway-without-a-table-hangs.md) · [unanswered-takeover-waits-for-an-operator](unanswered-takeover-waits-for-an-operator.md) · [removed-home-stops-its-volume-at-the-next-restart](removed-home-stops-its-volume-at-the-next-restart.md) · [removed-home-keeps-other-copies-out](removed-home-keeps-other-copies-out.md) · [removed-home-stops-its-volume-after-a-recovery](removed-home-stops-its-volume-after-a-recovery.md) · [removed-home-outside-the-set-stops-its-volume](removed-home-outside-the-set-stops-its-volume.md) |
| Tests that were wrong | [audit-dates-a-failover-by-the-clock](audit-dates-a-failover-by-the-clock.md) · [bench-takes-a-renewal-for-a-wrong-answer](bench-takes-a-renewal-for-a-wrong-answer.md) · [scenarios-assume-speed](scenarios-assume-speed.md) · [simulated-operator-leaves-a-step-out](simulated-operator-leaves-a-step-out.md) |
| Others | [refused-recovery-is-put-to-another-server](refused-recovery-is-put-to-another-server.md) · [late-seals-starve-a-refusal](late-seals-starve-a-refusal.md) · [late-leader-passes-over-a-million-proposals](late-leader-passes-over-a-million-proposals.md) · [first-daemon-back-between-two-ticks-takes-every-shard](first-daemon-back-between-two-ticks-takes-every-shard.md) · [first-copy-overtakes-the-archives-folder](first-copy-overtakes-the-archives-folder.md) · [restore-forgets-the-timeout](restore-forgets-the-timeout.md) · [restore-refuses-a-rack-that-add-took](restore-refuses-a-rack-that-add-took.md) · [endless-timeout-ends-at-once-in-python](endless-timeout-ends-at-once-in-python.md) · [doctor-blames-a-healthy-server-by-chance](doctor-blames-a-healthy-server-by-chance.md) · [undrain-waits-for-the-wrong-things](undrain-waits-for-the-wrong-things.md) · [python-watch-left-by-break-deadlocks-its-client](python-watch-left-by-break-deadlocks-its-client.md) · [doctor-misses-settings-that-differ](doctor-misses-settings-that-differ.md) · [doctor-misses-a-stuck-swap-or-removal](doctor-misses-a-stuck-swap-or-removal.md) · [ipv6-address-in-another-spelling-takes-no-tls-client](ipv6-address-in-another-spelling-takes-no-tls-client.md) |

These were open at that release, and have entries of their own, worst first: [old-images-beside-an-absentee-pass-a-roll-call](old-images-beside-an-absentee-pass-a-roll-call.md) · [sites-that-share-nothing-restore-out-of-order](sites-that-share-nothing-restore-out-of-order.md) · [refusal-dies-with-its-disks-and-its-leader](refusal-dies-with-its-disks-and-its-leader.md) · [overload-feeds-itself](overload-feeds-itself.md) · [last-beat-outlives-its-verdict](last-beat-outlives-its-verdict.md) · [slow-clock-keeps-a-group-behind-after-an-outage](slow-clock-keeps-a-group-behind-after-an-outage.md) · [coming-epoch-has-settled-when-a-leader-dies-ahead](coming-epoch-has-settled-when-a-leader-dies-ahead.md) · [volume-with-no-process-at-home-cannot-fail-over](volume-with-no-process-at-home-cannot-fail-over.md) · [one-restart-counts-as-three](one-restart-counts-as-three.md) · [slow-clock-makes-a-far-proposal-unavailable](slow-clock-makes-a-far-proposal-unavailable.md)

## In the first design of liveness

[One failure detector](../failure-detector.md) has replaced that design: [beat-dies-with-its-board](beat-dies-with-its-board.md) · [seals-on-time-and-watchers-late](seals-on-time-and-watchers-late.md) · [starved-pod-stays-down](starved-pod-stays-down.md)
