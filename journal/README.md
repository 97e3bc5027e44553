# The journal

The journal has one entry for each design decision, with the problem, the options and their numbers, and the wrong guesses. Figures are as
they were measured at the time, and the current ones are in [docs/performance.md](../docs/performance.md).

## Read these five first

1. [Why this needs several machines](why-several-machines.md) explains why a majority of processes is not enough.
2. [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) builds both protocols, and finds a draw.
3. [Early failover, and one failure detector](failure-detector.md) is where the headline comes from, and how five protocols became one.
4. [A power cut, and a machine that stays dead](power-cuts.md) works out how far a disk can be trusted.
5. [Bugs, and what found them](bugs.md) shows which kinds of test have paid.

## Every entry

Older entries use [older words](names.md#old-words-and-new). No entry is removed when its design is replaced: it says at its top what replaced it.

| Subject | Entries |
|---|---|
| Where we started | [Why this needs several machines](why-several-machines.md) · [The baseline](baseline.md) |
| Safe by default | [One release at a time](one-release-at-a-time.md) · [Safe defaults](safe-defaults.md) · [Watermarks](watermarks.md) · [The operator's word](operators-word.md) · [Telling machines apart](machines.md) |
| Format 3 | **[The records and messages](records-and-messages.md)** · [Candidates in the log](candidates-in-the-log.md) |
| The protocol | [Two buffers and a log](log-layout.md) · [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) · [The pod map](pod-map.md) · [Repairing it](map-repair.md) · [Whose clock makes a tick](clocks.md) · [A power cut, and a machine that stays dead](power-cuts.md) |
| Failover | **[Early failover, and one failure detector](failure-detector.md)** · [The worst faults](rescue.md) · [Late seals](late-seals.md) · [Clients](client-failover.md) · [Refusals](refusals.md) · [Stale tables](stale-tables.md) · [Which memory graph](memory-graph.md) · [Copies in sync](in-sync-sets.md) · [Going home](going-home.md) · [Storage daemons](keepalive.md) · [Two runs, one token](runs.md) |
| Cost | [Groups, leaders, durability and transport](groups-and-leaders.md) · [The hot paths](hot-paths.md) · [The slowest reads](tails.md) · [Every server watches its shards](exchanges.md) · [Watches share what they fetch](shared-watches.md) · [Four collapses](overload.md) · [Admission](admission.md) · [Flat memory](flat-memory.md) · [etcd beside it](etcd.md) · [A crowd at the last process](last-process.md) · [What a calm pod costs](calm-cost.md) · [One writer](one-writer.md) · [1,000 servers on one machine](thousand.md) |
| Memory hosts | [Their rules](memory-rules.md) · [As unkind as a card](cards.md) · [Their storage](memory-storage.md) · [Slow disks](slow-disks.md) · [The scrub](scrub.md) · [Full disks](full-disks.md) · [The archive](archive.md) |
| The fabric | [Rings against TCP](rings-against-tcp.md) · [The event loop](loop.md) · [Callbacks and their owners](callbacks.md) · [Reconnecting](reconnecting.md) · [Authentication](authentication.md) |
| Running it | [Rolling upgrades](upgrades.md) · [gRPC over nghttp2](nghttp2.md) · [Debian's libraries](debian-libraries.md) · [Keys](keys.md) · [Local pods](local-pods.md) · [The live page](live-page.md) · [Seeing verdicts](seeing-verdicts.md) · [Separate machines](real-machines.md) · [The default timeout](default-timeout.md) · [Backups](backup.md) |
| Using it | [A block device](block-device.md) |
| Evidence | [Bugs, and what found them](bugs.md) · [The limits of 0.2.0](limits.md) · [Checks that were changed](separate-review.md) · [The simulator](simulator.md) · [Its stalls](stalls.md) · [Its stopwatch](timed-simulation.md) · [The model](model.md) · [The bench](bench.md) · [What it could not see](stricter-bench.md) · [Fuzzers and lint](checks.md) · [Assertions, and tests near the code](unit-tests.md) · [The build, and a trial on a fresh machine](build.md) · [Names](names.md) · [Less](less.md) |

## Bugs mended in 0.3.0

Worst first. Each says how it showed, its cause, its fix and its test. Those that are still open are in [the README](../README.md#known-issues).

| Cause | Bugs |
|---|---|
| A fork does not meet the old branch | [recover-while-the-new-cell-is-down-decides-twice](bug-recover-while-the-new-cell-is-down-decides-twice.md) · [recover-ignores-what-other-lost-groups-show](bug-recover-ignores-what-other-lost-groups-show.md) · [fork-leaves-out-a-member-that-answers](bug-fork-leaves-out-a-member-that-answers.md) · [fork-leaves-out-a-member-that-lags](bug-fork-leaves-out-a-member-that-lags.md) · [returning-memory-undoes-a-second-recovery](bug-returning-memory-undoes-a-second-recovery.md) · [rollbacks-beyond-a-minority-are-not-honoured](bug-rollbacks-beyond-a-minority-are-not-honoured.md) · [later-restore-goes-back-a-year](bug-later-restore-goes-back-a-year.md) · [old-copies-of-every-process-dir-pass-a-roll-call](bug-old-copies-of-every-process-dir-pass-a-roll-call.md) · [old-images-of-every-server-pass-a-roll-call](bug-old-images-of-every-server-pass-a-roll-call.md) · [woken-process-excuses-a-server-that-moved-groups](bug-woken-process-excuses-a-server-that-moved-groups.md) · [fork-names-a-record-that-lost](bug-fork-names-a-record-that-lost.md) · [recovery-takes-up-a-dead-branch](bug-recovery-takes-up-a-dead-branch.md) · [roll-call-excuses-those-who-alone-knew](bug-roll-call-excuses-those-who-alone-knew.md) · [restores-that-share-no-count-go-back](bug-restores-that-share-no-count-go-back.md) · [recovery-takes-up-a-long-dead-branch](bug-recovery-takes-up-a-long-dead-branch.md) · [wait-for-the-absent-ends-early](bug-wait-for-the-absent-ends-early.md) |
| A recovery gives up too much | [recover-drops-all-history-on-a-failed-read](bug-recover-drops-all-history-on-a-failed-read.md) · [recover-loses-more-than-it-shows](bug-recover-loses-more-than-it-shows.md) · [recovery-calls-epochs-known-that-no-disk-has](bug-recovery-calls-epochs-known-that-no-disk-has.md) · [long-silence-ends-a-removal-that-loses-history](bug-long-silence-ends-a-removal-that-loses-history.md) · [recovery-calls-unread-epochs-known](bug-recovery-calls-unread-epochs-known.md) · [vouch-promises-a-log-that-nobody-has-read](bug-vouch-promises-a-log-that-nobody-has-read.md) · [silence-ends-the-removal-of-a-survivor](bug-silence-ends-the-removal-of-a-survivor.md) · [removal-of-a-down-server-gives-up-history](bug-removal-of-a-down-server-gives-up-history.md) · [second-fork-loses-more-than-was-confirmed](bug-second-fork-loses-more-than-was-confirmed.md) · [second-recovery-overstates-its-loss](bug-second-recovery-overstates-its-loss.md) · [recovery-calls-epochs-known-whose-archive-is-away](bug-recovery-calls-epochs-known-whose-archive-is-away.md) · [recover-ignores-logs-beyond-the-journal](bug-recover-ignores-logs-beyond-the-journal.md) · [old-confirmation-consents-to-a-later-loss](bug-old-confirmation-consents-to-a-later-loss.md) · [restart-of-the-map-strands-moved-groups](bug-restart-of-the-map-strands-moved-groups.md) · [one-lost-checkpoint-hides-sound-history](bug-one-lost-checkpoint-hides-sound-history.md) · [loser-wins-beyond-a-hole](bug-loser-wins-beyond-a-hole.md) · [recovery-forgets-a-refusal](bug-recovery-forgets-a-refusal.md) · [recovery-misses-a-fork-of-the-last-release](bug-recovery-misses-a-fork-of-the-last-release.md) · [recovery-stops-at-a-hole-in-the-last-segment](bug-recovery-stops-at-a-hole-in-the-last-segment.md) · [recovery-takes-a-hung-member-for-a-spare](bug-recovery-takes-a-hung-member-for-a-spare.md) · [recovery-without-a-checkpoint-hides-history-that-returns](bug-recovery-without-a-checkpoint-hides-history-that-returns.md) · [recovery-ignores-the-cell-that-a-group-has-left](bug-recovery-ignores-the-cell-that-a-group-has-left.md) · [removal-ends-while-a-former-cell-is-silent](bug-removal-ends-while-a-former-cell-is-silent.md) · [refilled-history-stays-unavailable-for-a-minute](bug-refilled-history-stays-unavailable-for-a-minute.md) · [stale-spare-hides-a-former-cell](bug-stale-spare-hides-a-former-cell.md) · [last-release-recovers-without-the-former-cell](bug-last-release-recovers-without-the-former-cell.md) |
| A disk's error is misread | [failed-reads-end-a-removal-that-loses-history](bug-failed-reads-end-a-removal-that-loses-history.md) · [read-error-at-start-erases-the-journal](bug-read-error-at-start-erases-the-journal.md) · [failed-sync-forgets-an-unreadable-journal](bug-failed-sync-forgets-an-unreadable-journal.md) · [clean-stop-after-a-failed-write-back-loses-history](bug-clean-stop-after-a-failed-write-back-loses-history.md) · [scrub-stops-at-a-bad-sector](bug-scrub-stops-at-a-bad-sector.md) · [unreadable-sector-stops-the-scrub](bug-unreadable-sector-stops-the-scrub.md) · [storage-that-keeps-a-probe-passes-for-working](bug-storage-that-keeps-a-probe-passes-for-working.md) · [failed-seek-counts-as-readable](bug-failed-seek-counts-as-readable.md) |
| Copies are miscounted | [archive-that-lost-files-counts-as-whole](bug-archive-that-lost-files-counts-as-whole.md) · [restored-memory-with-short-logs-counts-as-whole](bug-restored-memory-with-short-logs-counts-as-whole.md) · [disks-replaced-by-the-runbook-lose-the-map](bug-disks-replaced-by-the-runbook-lose-the-map.md) · [replace-takes-the-maps-majority](bug-replace-takes-the-maps-majority.md) · [memory-that-votes-is-replaced-as-dead](bug-memory-that-votes-is-replaced-as-dead.md) · [lagging-memory-overwrites-the-last-sound-copy](bug-lagging-memory-overwrites-the-last-sound-copy.md) · [catch-up-that-ends-within-an-entry-loses-history](bug-catch-up-that-ends-within-an-entry-loses-history.md) · [memory-that-gives-no-read-counts-as-whole](bug-memory-that-gives-no-read-counts-as-whole.md) · [groups-without-their-archives-pass-for-leaderless](bug-groups-without-their-archives-pass-for-leaderless.md) · [truncated-log-counts-as-whole](bug-truncated-log-counts-as-whole.md) · [wiped-entry-is-lost-from-the-last-buffer](bug-wiped-entry-is-lost-from-the-last-buffer.md) · [replacements-together-take-the-majority](bug-replacements-together-take-the-majority.md) · [replacement-of-a-restarting-server-is-not-counted](bug-replacement-of-a-restarting-server-is-not-counted.md) · [removal-ends-before-a-recovery-has-filled-its-members](bug-removal-ends-before-a-recovery-has-filled-its-members.md) · [groups-move-onto-servers-that-await-swaps](bug-groups-move-onto-servers-that-await-swaps.md) · [added-rack-gets-whole-groups](bug-added-rack-gets-whole-groups.md) |
| Backups and files | [nightly-backup-destroys-the-only-copy](bug-nightly-backup-destroys-the-only-copy.md) · [backup-on-full-disks-breaks-its-chain](bug-backup-on-full-disks-breaks-its-chain.md) · [incremental-backups-never-fetch-history-that-returned](bug-incremental-backups-never-fetch-history-that-returned.md) · [backup-calls-unavailable-history-lost](bug-backup-calls-unavailable-history-lost.md) · [power-cut-empties-a-new-pods-settings](bug-power-cut-empties-a-new-pods-settings.md) · [init-deletes-the-folder-that-it-refuses](bug-init-deletes-the-folder-that-it-refuses.md) · [destroying-a-copy-takes-the-originals-witnesses](bug-destroying-a-copy-takes-the-originals-witnesses.md) · [backup-excuses-history-lost-after-a-restore](bug-backup-excuses-history-lost-after-a-restore.md) · [backup-on-full-disks-lacks-the-last-epoch](bug-backup-on-full-disks-lacks-the-last-epoch.md) · [destroy-deletes-a-backup-in-the-pods-folder](bug-destroy-deletes-a-backup-in-the-pods-folder.md) · [down-hides-a-stop-that-was-not-clean](bug-down-hides-a-stop-that-was-not-clean.md) · [moved-pod-loses-its-witnesses](bug-moved-pod-loses-its-witnesses.md) · [full-backup-takes-a-running-incrementals-base](bug-full-backup-takes-a-running-incrementals-base.md) · [backup-drops-what-a-recovery-kept-beyond-a-hole](bug-backup-drops-what-a-recovery-kept-beyond-a-hole.md) |
| The last copy in sync | [removal-takes-the-last-copy-in-sync](bug-removal-takes-the-last-copy-in-sync.md) · [replace-takes-the-last-copy-in-sync](bug-replace-takes-the-last-copy-in-sync.md) · [recovery-names-a-dropped-copy](bug-recovery-names-a-dropped-copy.md) · [forgotten-id-is-given-to-a-blank-server](bug-forgotten-id-is-given-to-a-blank-server.md) · [dropped-server-is-named-by-a-passed-over-value](bug-dropped-server-is-named-by-a-passed-over-value.md) · [blank-server-stays-in-sets-after-any-loss](bug-blank-server-stays-in-sets-after-any-loss.md) · [leaving-primary-stops-its-volume](bug-leaving-primary-stops-its-volume.md) · [recovery-names-a-copy-that-needs-no-other](bug-recovery-names-a-copy-that-needs-no-other.md) · [replaced-server-returns-to-its-set](bug-replaced-server-returns-to-its-set.md) · [swap-ends-when-the-old-machine-returns](bug-swap-ends-when-the-old-machine-returns.md) · [old-leader-keeps-a-replaced-server-in-its-sets](bug-old-leader-keeps-a-replaced-server-in-its-sets.md) · [old-process-stops-an-upgraded-pod](bug-old-process-stops-an-upgraded-pod.md) · [stub-reaches-a-notice-and-ends-a-swap](bug-stub-reaches-a-notice-and-ends-a-swap.md) · [old-process-forgets-that-it-is-too-old](bug-old-process-forgets-that-it-is-too-old.md) · [replace-in-mid-roll-is-refused-by-chance](bug-replace-in-mid-roll-is-refused-by-chance.md) · [drain-returns-before-a-decided-move](bug-drain-returns-before-a-decided-move.md) · [leaving-primary-cannot-drop-its-dead-peer](bug-leaving-primary-cannot-drop-its-dead-peer.md) · [any-proposal-ends-the-wait-after-a-loss](bug-any-proposal-ends-the-wait-after-a-loss.md) · [doctor-blames-live-candidates](bug-doctor-blames-live-candidates.md) · [removal-takes-a-last-copy-whose-set-it-refused](bug-removal-takes-a-last-copy-whose-set-it-refused.md) · [removal-takes-a-last-copy-whose-first-set-it-refused](bug-removal-takes-a-last-copy-whose-first-set-it-refused.md) · [new-leader-forgets-that-a-removal-must-wait](bug-new-leader-forgets-that-a-removal-must-wait.md) · [refused-first-set-bars-every-removal](bug-refused-first-set-bars-every-removal.md) · [leader-falls-before-a-removal-notes-its-wait](bug-leader-falls-before-a-removal-notes-its-wait.md) · [refused-list-hides-a-last-copy](bug-refused-list-hides-a-last-copy.md) · [restarted-pod-takes-a-dead-copy-for-a-live-one](bug-restarted-pod-takes-a-dead-copy-for-a-live-one.md) · [last-release-leads-and-a-removal-takes-the-last-copy](bug-last-release-leads-and-a-removal-takes-the-last-copy.md) · [removal-passes-an-old-process-that-the-command-cannot-reach](bug-removal-passes-an-old-process-that-the-command-cannot-reach.md) · [failed-replacement-shuts-the-last-copy-out](bug-failed-replacement-shuts-the-last-copy-out.md) · [leaving-primary-cannot-drop-its-peer-before-the-upgrade](bug-leaving-primary-cannot-drop-its-peer-before-the-upgrade.md) · [set-of-leavers-shrinks-to-a-removed-server](bug-set-of-leavers-shrinks-to-a-removed-server.md) |
| Changes that are refused, repeated or misdirected | [refused-shards-force-has-changed-the-sets](bug-refused-shards-force-has-changed-the-sets.md) · [forced-set-is-refused-without-a-reason](bug-forced-set-is-refused-without-a-reason.md) · [bad-input-moves-shards](bug-bad-input-moves-shards.md) · [late-try-undoes-a-later-change](bug-late-try-undoes-a-later-change.md) · [stalled-server-undoes-a-later-change](bug-stalled-server-undoes-a-later-change.md) · [another-pods-map-takes-over](bug-another-pods-map-takes-over.md) · [client-adopts-another-pod](bug-client-adopts-another-pod.md) · [reused-address-takes-a-call](bug-reused-address-takes-a-call.md) · [who-owns-takes-a-word-for-shard-0](bug-who-owns-takes-a-word-for-shard-0.md) · [unanswered-confirmation-passes-for-a-refusal](bug-unanswered-confirmation-passes-for-a-refusal.md) · [added-shards-have-only-removed-candidates](bug-added-shards-have-only-removed-candidates.md) · [newcomer-gets-the-settings-of-init](bug-newcomer-gets-the-settings-of-init.md) [undrain-trusts-a-status-that-lags](bug-undrain-trusts-a-status-that-lags.md) · [replace-ships-the-memory-of-init](bug-replace-ships-the-memory-of-init.md) · [replaced-server-is-asked-for-its-settings](bug-replaced-server-is-asked-for-its-settings.md) · [like-makes-a-relative-archive-absolute](bug-like-makes-a-relative-archive-absolute.md) · [upgrade-ends-while-a-memory-host-is-old-or-down](bug-upgrade-ends-while-a-memory-host-is-old-or-down.md) |
| An old map, and untrue refusals | [old-map-gives-shards-to-former-candidates](bug-old-map-gives-shards-to-former-candidates.md) · [at-once-through-an-old-map](bug-at-once-through-an-old-map.md) · [old-map-keeps-a-dropped-primary](bug-old-map-keeps-a-dropped-primary.md) · [old-map-calls-a-good-request-malformed](bug-old-map-calls-a-good-request-malformed.md) · [refused-by-an-old-map-and-then-wins](bug-refused-by-an-old-map-and-then-wins.md) · [refused-try-wins-later](bug-refused-try-wins-later.md) · [at-once-is-unavailable-in-a-healthy-pod](bug-at-once-is-unavailable-in-a-healthy-pod.md) · [late-seal-keeps-a-former-candidate](bug-late-seal-keeps-a-former-candidate.md) · [primary-outside-its-set](bug-primary-outside-its-set.md) · [woken-leader-refuses-a-timely-proposal](bug-woken-leader-refuses-a-timely-proposal.md) · [log-names-a-map-that-no-notice-has](bug-log-names-a-map-that-no-notice-has.md) · [lasting-refusals-fill-a-group](bug-lasting-refusals-fill-a-group.md) · [lost-map-leaves-shards-without-primaries](bug-lost-map-leaves-shards-without-primaries.md) · [lost-map-passes-proposals-over](bug-lost-map-passes-proposals-over.md) |
| Runs and tokens | [two-runs-act-as-one-primary](bug-two-runs-act-as-one-primary.md) · [woken-old-run-ends-the-new-one](bug-woken-old-run-ends-the-new-one.md) · [replaced-machine-passes-for-its-successor](bug-replaced-machine-passes-for-its-successor.md) · [replaced-machine-passes-for-a-successor-of-its-name](bug-replaced-machine-passes-for-a-successor-of-its-name.md) · [table-keeps-a-token-that-the-pod-refuses](bug-table-keeps-a-token-that-the-pod-refuses.md) · [table-in-a-backlog-passes-for-current](bug-table-in-a-backlog-passes-for-current.md) · [run-that-hung-between-its-calls-ends-the-new-one](bug-run-that-hung-between-its-calls-ends-the-new-one.md) · [restart-during-a-loss-keeps-its-tag](bug-restart-during-a-loss-keeps-its-tag.md) · [runs-lose-their-order-in-a-reboot](bug-runs-lose-their-order-in-a-reboot.md) · [run-is-answered-before-it-is-kept](bug-run-is-answered-before-it-is-kept.md) · [forked-worker-inherits-a-life](bug-forked-worker-inherits-a-life.md) · [keep-alive-dies-with-a-replaced-table](bug-keep-alive-dies-with-a-replaced-table.md) · [daemon-that-calls-a-starting-process-is-called-old](bug-daemon-that-calls-a-starting-process-is-called-old.md) · [watch-of-shards-hides-a-new-tenure](bug-watch-of-shards-hides-a-new-tenure.md) · [skips-of-two-streams-overlap](bug-skips-of-two-streams-overlap.md) · [late-leaving-ends-a-newer-run](bug-late-leaving-ends-a-newer-run.md) · [leap-hides-a-queue-from-a-table](bug-leap-hides-a-queue-from-a-table.md) · [ignored-leaving-delays-a-dead-daemons-failover](bug-ignored-leaving-delays-a-dead-daemons-failover.md) · [namesake-is-named-at-each-start](bug-namesake-is-named-at-each-start.md) · [second-successor-has-the-firsts-generation](bug-second-successor-has-the-firsts-generation.md) · [lag-outlives-the-time-it-was-measured-by](bug-lag-outlives-the-time-it-was-measured-by.md) |
| The block device | [empty-copy-wipes-the-good-ones](bug-empty-copy-wipes-the-good-ones.md) · [dead-clients-write-undoes-the-next-clients](bug-dead-clients-write-undoes-the-next-clients.md) · [failed-sync-leaves-a-stale-copy-in-sync](bug-failed-sync-leaves-a-stale-copy-in-sync.md) · [left-out-copy-passes-for-equal](bug-left-out-copy-passes-for-equal.md) · [one-slow-read-keeps-a-volume-in-doubt](bug-one-slow-read-keeps-a-volume-in-doubt.md) · [unmounted-last-copy-loses-its-writes](bug-unmounted-last-copy-loses-its-writes.md) · [blank-last-copy-is-believed-after-a-recovery](bug-blank-last-copy-is-believed-after-a-recovery.md) · [missing-disk-passes-for-an-empty-one](bug-missing-disk-passes-for-an-empty-one.md) · [blank-files-count-as-an-answer](bug-blank-files-count-as-an-answer.md) |
| Crashes | [year-old-beat-crashes-whoever-reads-it](bug-year-old-beat-crashes-whoever-reads-it.md) · [full-dev-shm-kills-processes](bug-full-dev-shm-kills-processes.md) · [one-ping-takes-a-gigabyte](bug-one-ping-takes-a-gigabyte.md) · [table-calls-back-after-it-is-destroyed](bug-table-calls-back-after-it-is-destroyed.md) · [commands-abort-on-a-full-disk](bug-commands-abort-on-a-full-disk.md) · [checkpoint-that-misplaces-itself-keeps-a-leader-searching](bug-checkpoint-that-misplaces-itself-keeps-a-leader-searching.md) |
| Ways in | [local-user-takes-a-link-to-the-memory](bug-local-user-takes-a-link-to-the-memory.md) · [local-user-freezes-both-daemons](bug-local-user-freezes-both-daemons.md) · [added-server-revives-a-retired-token](bug-added-server-revives-a-retired-token.md) · [stranger-owns-every-volume](bug-stranger-owns-every-volume.md) · [expired-certificate-keeps-its-role](bug-expired-certificate-keeps-its-role.md) |
| Strangers | [strangers-lock-newcomers-out](bug-strangers-lock-newcomers-out.md) · [strangers-hoard-refused-calls](bug-strangers-hoard-refused-calls.md) · [strangers-fail-health-checks](bug-strangers-fail-health-checks.md) · [priority-frames-stall-the-api](bug-priority-frames-stall-the-api.md) · [silent-strangers-fill-a-daemon](bug-silent-strangers-fill-a-daemon.md) · [local-user-takes-the-ram-folder](bug-local-user-takes-the-ram-folder.md) · [local-user-blocks-tenure-up](bug-local-user-blocks-tenure-up.md) · [handshakes-from-its-own-address-keep-a-client-out](bug-handshakes-from-its-own-address-keep-a-client-out.md) |
| One reader harms all | [status-calls-kill-the-leaders](bug-status-calls-kill-the-leaders.md) · [one-read-stalls-every-leader-in-turn](bug-one-read-stalls-every-leader-in-turn.md) · [unread-replies-lock-everyone-out](bug-unread-replies-lock-everyone-out.md) · [cancelled-watches-fill-the-leader](bug-cancelled-watches-fill-the-leader.md) · [future-watches-block-all-new-watches](bug-future-watches-block-all-new-watches.md) · [future-watches-fill-the-fanout-caches](bug-future-watches-fill-the-fanout-caches.md) · [values-ahead-stall-every-successor](bug-values-ahead-stall-every-successor.md) · [large-state-stalls-its-leader](bug-large-state-stalls-its-leader.md) · [excerpt-stalls-its-leader](bug-excerpt-stalls-its-leader.md) · [junk-frames-keep-others-waiting](bug-junk-frames-keep-others-waiting.md) · [modest-crowd-takes-every-reserve](bug-modest-crowd-takes-every-reserve.md) · [readers-bytes-end-others-calls](bug-readers-bytes-end-others-calls.md) · [writers-connections-shut-admins-out](bug-writers-connections-shut-admins-out.md) · [largest-calls-hold-up-the-api](bug-largest-calls-hold-up-the-api.md) · [held-back-bytes-keep-a-modest-call-waiting](bug-held-back-bytes-keep-a-modest-call-waiting.md) · [one-role-fills-a-server](bug-one-role-fills-a-server.md) · [many-connections-keep-a-modest-call-waiting](bug-many-connections-keep-a-modest-call-waiting.md) |
| Reloads | [reload-of-the-authority-moves-shards](bug-reload-of-the-authority-moves-shards.md) · [reload-takes-an-expired-certificate](bug-reload-takes-an-expired-certificate.md) · [reload-reports-a-pod-key-that-it-does-not-use](bug-reload-reports-a-pod-key-that-it-does-not-use.md) |
| A memory that answers, and does not work | [power-cut-and-one-full-disk](bug-power-cut-and-one-full-disk.md) · [power-cut-and-one-hung-disk](bug-power-cut-and-one-hung-disk.md) · [hung-hosts-pile-up-unnoticed](bug-hung-hosts-pile-up-unnoticed.md) · [one-hung-host-stops-takeovers-on-slow-disks](bug-one-hung-host-stops-takeovers-on-slow-disks.md) · [one-hung-spare-bars-recovery](bug-one-hung-spare-bars-recovery.md) · [stuck-disk-silences-its-host](bug-stuck-disk-silences-its-host.md) · [leader-that-cannot-commit-never-gives-way](bug-leader-that-cannot-commit-never-gives-way.md) · [hung-disk-stalls-a-recovery-in-silence](bug-hung-disk-stalls-a-recovery-in-silence.md) · [hung-archive-bars-a-restart](bug-hung-archive-bars-a-restart.md) · [hung-disk-bars-a-stop](bug-hung-disk-bars-a-stop.md) · [hung-disk-holds-calls-for-a-minute](bug-hung-disk-holds-calls-for-a-minute.md) · [leader-counts-on-a-blank-member](bug-leader-counts-on-a-blank-member.md) · [pod-map-on-bad-disks](bug-pod-map-on-bad-disks.md) |
| History outgrows its room | [refill-outruns-the-archive-and-fills-disks](bug-refill-outruns-the-archive-and-fills-disks.md) · [one-dead-server-fills-the-disks-of-its-cell](bug-one-dead-server-fills-the-disks-of-its-cell.md) · [recovery-fills-every-disk-that-has-an-archive](bug-recovery-fills-every-disk-that-has-an-archive.md) · [recovered-group-needs-its-archive-to-seal](bug-recovered-group-needs-its-archive-to-seal.md) · [restore-ignores-the-archive](bug-restore-ignores-the-archive.md) · [log-ends-at-8-tib](bug-log-ends-at-8-tib.md) · [checkpoint-too-large-stops-the-group](bug-checkpoint-too-large-stops-the-group.md) · [settled-state-outgrows-a-checkpoint](bug-settled-state-outgrows-a-checkpoint.md) · [full-disks-hide-decided-values](bug-full-disks-hide-decided-values.md) · [failing-syncs-stop-reads-of-history](bug-failing-syncs-stop-reads-of-history.md) · [slow-archives-fail-a-read-at-once](bug-slow-archives-fail-a-read-at-once.md) · [full-disks-hide-all-that-a-recovery-kept](bug-full-disks-hide-all-that-a-recovery-kept.md) · [full-disks-hide-a-last-record-without-its-majority](bug-full-disks-hide-a-last-record-without-its-majority.md) · [memory-runs-out-of-spaces](bug-memory-runs-out-of-spaces.md) · [block-daemon-with-many-volumes-hangs-in-silence](bug-block-daemon-with-many-volumes-hangs-in-silence.md) |
| Waits and work that begin again | [pod-map-with-a-past-is-never-repaired](bug-pod-map-with-a-past-is-never-repaired.md) · [power-cut-while-groups-move](bug-power-cut-while-groups-move.md) · [cold-start-never-ends](bug-cold-start-never-ends.md) · [waits-begin-again-with-each-leader](bug-waits-begin-again-with-each-leader.md) · [process-with-short-stalls-never-takes-over](bug-process-with-short-stalls-never-takes-over.md) · [restart-during-a-fill-leaves-memories-never-whole](bug-restart-during-a-fill-leaves-memories-never-whole.md) · [long-catch-up-begins-again-with-each-leader](bug-long-catch-up-begins-again-with-each-leader.md) · [wait-after-a-recovery-begins-again-with-each-leader](bug-wait-after-a-recovery-begins-again-with-each-leader.md) · [starved-heirs-wait-many-times-over](bug-starved-heirs-wait-many-times-over.md) · [map-stays-in-the-first-cells](bug-map-stays-in-the-first-cells.md) · [map-waits-again-after-a-power-cut](bug-map-waits-again-after-a-power-cut.md) · [pod-map-never-admits-its-heirs](bug-pod-map-never-admits-its-heirs.md) · [many-reboots-cost-sound-disks-their-votes](bug-many-reboots-cost-sound-disks-their-votes.md) · [waits-begin-again-when-every-process-restarts](bug-waits-begin-again-when-every-process-restarts.md) · [map-keeps-a-dead-memory-while-its-reconcilers-restart](bug-map-keeps-a-dead-memory-while-its-reconcilers-restart.md) · [removal-waits-again-with-each-leader](bug-removal-waits-again-with-each-leader.md) |
| Clocks, and measures that go stale | [suspended-machine-is-never-heard-again](bug-suspended-machine-is-never-heard-again.md) · [one-slow-clock-stops-moves-and-tables](bug-one-slow-clock-stops-moves-and-tables.md) · [running-watches-crawl-through-a-leap](bug-running-watches-crawl-through-a-leap.md) · [one-slow-read-stretches-timeouts-for-good](bug-one-slow-read-stretches-timeouts-for-good.md) · [old-beat-revives-a-dead-server](bug-old-beat-revives-a-dead-server.md) · [start-under-a-fast-clock-doubles-the-failover](bug-start-under-a-fast-clock-doubles-the-failover.md) · [dead-slow-disk-puts-calls-off](bug-dead-slow-disk-puts-calls-off.md) · [watch-remembers-old-ticks](bug-watch-remembers-old-ticks.md) · [second-recovery-blames-the-clocks](bug-second-recovery-blames-the-clocks.md) · [short-stall-makes-a-call-miss-its-deadline](bug-short-stall-makes-a-call-miss-its-deadline.md) · [call-waits-to-the-last-for-a-tick-beyond-its-deadline](bug-call-waits-to-the-last-for-a-tick-beyond-its-deadline.md) · [table-on-a-queued-link-passes-for-current](bug-table-on-a-queued-link-passes-for-current.md) · [coming-epoch-is-refused-beside-a-log-that-is-ahead](bug-coming-epoch-is-refused-beside-a-log-that-is-ahead.md) · [coming-epoch-is-one-that-a-recovery-gave-up](bug-coming-epoch-is-one-that-a-recovery-gave-up.md) · [coming-epoch-is-refused-under-the-last-release](bug-coming-epoch-is-refused-under-the-last-release.md) · [proposal-at-the-furthest-epoch-is-unavailable](bug-proposal-at-the-furthest-epoch-is-unavailable.md) · [proposal-made-after-a-stall-gives-up-before-its-tick](bug-proposal-made-after-a-stall-gives-up-before-its-tick.md) · [server-in-a-small-cell-goes-by-its-own-clock](bug-server-in-a-small-cell-goes-by-its-own-clock.md) · [client-goes-by-the-clocks-of-its-servers-cell](bug-client-goes-by-the-clocks-of-its-servers-cell.md) · [table-passes-for-current-in-a-cell-that-is-behind](bug-table-passes-for-current-in-a-cell-that-is-behind.md) · [table-at-an-unready-server-says-stalled](bug-table-at-an-unready-server-says-stalled.md) · [unready-server-lets-an-old-table-pass-for-current](bug-unready-server-lets-an-old-table-pass-for-current.md) · [one-fast-clock-prolongs-a-recovery](bug-one-fast-clock-prolongs-a-recovery.md) · [doctor-judges-a-group-by-another-cells-time](bug-doctor-judges-a-group-by-another-cells-time.md) · [table-behind-caches-stalls-in-a-cell-that-is-ahead](bug-table-behind-caches-stalls-in-a-cell-that-is-ahead.md) · [time-swings-in-a-cell-that-is-ahead](bug-time-swings-in-a-cell-that-is-ahead.md) · [late-process-holds-calls-for-half-a-minute](bug-late-process-holds-calls-for-half-a-minute.md) · [late-process-gives-up-on-slow-disks](bug-late-process-gives-up-on-slow-disks.md) · [late-process-holds-a-status-for-half-a-minute](bug-late-process-holds-a-status-for-half-a-minute.md) |
| Nobody checks that a rescue worked | [new-leader-that-cannot-commit-keeps-old-mates-out](bug-new-leader-that-cannot-commit-keeps-old-mates-out.md) · [dead-cell-waits-for-a-rescuer-that-cannot-reach-it](bug-dead-cell-waits-for-a-rescuer-that-cannot-reach-it.md) · [verdicts-of-a-cut-leader-reach-nobody](bug-verdicts-of-a-cut-leader-reach-nobody.md) · [crash-loop-keeps-the-rescuer-out](bug-crash-loop-keeps-the-rescuer-out.md) · [dead-server-in-a-dark-cell-keeps-its-shards](bug-dead-server-in-a-dark-cell-keeps-its-shards.md) · [leader-that-takes-no-connection-is-never-bypassed](bug-leader-that-takes-no-connection-is-never-bypassed.md) · [stuck-leader-keeps-outsiders-away](bug-stuck-leader-keeps-outsiders-away.md) · [back-off-outlives-its-rescue](bug-back-off-outlives-its-rescue.md) · [stale-route-waits-for-gossip](bug-stale-route-waits-for-gossip.md) · [cell-that-takes-no-connection-is-never-bypassed](bug-cell-that-takes-no-connection-is-never-bypassed.md) · [second-visitor-is-crowded-out](bug-second-visitor-is-crowded-out.md) · [cell-without-connections-or-its-neighbours-memories-finds-no-way](bug-cell-without-connections-or-its-neighbours-memories-finds-no-way.md) · [restart-in-a-broken-ring-leaves-a-cell-unreached](bug-restart-in-a-broken-ring-leaves-a-cell-unreached.md) · [stand-in-keeps-the-place-of-a-cell-that-returns](bug-stand-in-keeps-the-place-of-a-cell-that-returns.md) · [stand-in-gives-way-for-ever](bug-stand-in-gives-way-for-ever.md) · [python-keep-alive-hangs-after-a-reset](bug-python-keep-alive-hangs-after-a-reset.md) · [python-hedges-go-to-servers-that-are-gone](bug-python-hedges-go-to-servers-that-are-gone.md) · [dead-cell-without-its-first-memories-is-judged-late](bug-dead-cell-without-its-first-memories-is-judged-late.md) |
| Duels | [beat-overflows-its-slot](bug-beat-overflows-its-slot.md) · [two-cut-leaders-bury-a-healthy-cell](bug-two-cut-leaders-bury-a-healthy-cell.md) · [busy-leaders-are-deposed-with-no-fault](bug-busy-leaders-are-deposed-with-no-fault.md) · [slow-memories-make-healthy-leaders-duel](bug-slow-memories-make-healthy-leaders-duel.md) · [late-leaders-duel-on-some-slow-disks](bug-late-leaders-duel-on-some-slow-disks.md) · [moving-group-loses-its-old-cell](bug-moving-group-loses-its-old-cell.md) · [split-cell-with-full-disks-never-rests](bug-split-cell-with-full-disks-never-rests.md) · [healed-cut-deposes-a-working-leader](bug-healed-cut-deposes-a-working-leader.md) · [crash-loop-of-one-process-slows-every-failover](bug-crash-loop-of-one-process-slows-every-failover.md) |
| No way forward or back | [one-death-stops-a-move-for-good](bug-one-death-stops-a-move-for-good.md) · [stale-member-bars-recovery-after-a-move](bug-stale-member-bars-recovery-after-a-move.md) · [one-death-during-a-recovery-stops-the-group](bug-one-death-during-a-recovery-stops-the-group.md) · [takeovers-repeat-for-ever-over-a-spares-buffer](bug-takeovers-repeat-for-ever-over-a-spares-buffer.md) · [one-dead-server-bars-recovery-after-a-power-cut](bug-one-dead-server-bars-recovery-after-a-power-cut.md) · [new-pod-cannot-pass-a-roll-call](bug-new-pod-cannot-pass-a-roll-call.md) · [disk-that-fails-in-mid-fork-needs-an-operator](bug-disk-that-fails-in-mid-fork-needs-an-operator.md) · [move-through-an-old-relay-never-ends](bug-move-through-an-old-relay-never-ends.md) · [vouch-goes-by-a-report-that-missed-a-memory](bug-vouch-goes-by-a-report-that-missed-a-memory.md) |
| One server's word is final | [search-never-looks-beyond-its-standbys](bug-search-never-looks-beyond-its-standbys.md) · [candidates-calls-are-never-hedged](bug-candidates-calls-are-never-hedged.md) · [one-server-without-the-token-ends-a-client](bug-one-server-without-the-token-ends-a-client.md) · [watch-covers-only-two-sides-of-a-cut](bug-watch-covers-only-two-sides-of-a-cut.md) · [python-detours-stall-a-watch](bug-python-detours-stall-a-watch.md) · [watches-take-the-main-link-from-each-other](bug-watches-take-the-main-link-from-each-other.md) · [candidates-of-a-dead-group-starve-a-python-client](bug-candidates-of-a-dead-group-starve-a-python-client.md) · [one-way-cut-sends-hedges-to-the-wrong-side](bug-one-way-cut-sends-hedges-to-the-wrong-side.md) |
| Slow is taken for dead | [clients-never-finish-on-a-narrow-link](bug-clients-never-finish-on-a-narrow-link.md) · [python-watch-from-the-past-starts-over](bug-python-watch-from-the-past-starts-over.md) · [slow-pod-stops-every-takeover-of-a-volume](bug-slow-pod-stops-every-takeover-of-a-volume.md) · [timely-proposal-loses-its-turn](bug-timely-proposal-loses-its-turn.md) · [late-proposer-loses-its-turn-in-a-mass-fault](bug-late-proposer-loses-its-turn-in-a-mass-fault.md) · [unawaited-proposer-loses-its-turn](bug-unawaited-proposer-loses-its-turn.md) · [slow-hedge-is-never-waited-for](bug-slow-hedge-is-never-waited-for.md) · [calls-never-end-among-unready-servers](bug-calls-never-end-among-unready-servers.md) · [hedge-misses-a-rescuer-that-is-not-ready](bug-hedge-misses-a-rescuer-that-is-not-ready.md) · [map-replaces-a-member-that-is-merely-slow](bug-map-replaces-a-member-that-is-merely-slow.md) · [python-watch-goes-to-and-fro](bug-python-watch-goes-to-and-fro.md) · [python-watch-starves-while-hedges-move-its-client](bug-python-watch-starves-while-hedges-move-its-client.md) |
| Volumes stop beside good copies | [hung-disk-blocks-the-daemons-port](bug-hung-disk-blocks-the-daemons-port.md) · [volumes-stop-while-their-copies-live](bug-volumes-stop-while-their-copies-live.md) · [gateway-without-a-table-hangs](bug-gateway-without-a-table-hangs.md) · [unanswered-takeover-waits-for-an-operator](bug-unanswered-takeover-waits-for-an-operator.md) · [removed-home-stops-its-volume-at-the-next-restart](bug-removed-home-stops-its-volume-at-the-next-restart.md) · [removed-home-keeps-other-copies-out](bug-removed-home-keeps-other-copies-out.md) · [removed-home-stops-its-volume-after-a-recovery](bug-removed-home-stops-its-volume-after-a-recovery.md) · [removed-home-outside-the-set-stops-its-volume](bug-removed-home-outside-the-set-stops-its-volume.md) |
| Tests that were wrong | [audit-dates-a-failover-by-the-clock](bug-audit-dates-a-failover-by-the-clock.md) · [bench-takes-a-renewal-for-a-wrong-answer](bug-bench-takes-a-renewal-for-a-wrong-answer.md) · [scenarios-assume-speed](bug-scenarios-assume-speed.md) · [simulated-operator-leaves-a-step-out](bug-simulated-operator-leaves-a-step-out.md) |
| Others | [refused-recovery-is-put-to-another-server](bug-refused-recovery-is-put-to-another-server.md) · [late-seals-starve-a-refusal](bug-late-seals-starve-a-refusal.md) · [late-leader-passes-over-a-million-proposals](bug-late-leader-passes-over-a-million-proposals.md) · [first-daemon-back-between-two-ticks-takes-every-shard](bug-first-daemon-back-between-two-ticks-takes-every-shard.md) · [first-copy-overtakes-the-archives-folder](bug-first-copy-overtakes-the-archives-folder.md) · [restore-forgets-the-timeout](bug-restore-forgets-the-timeout.md) · [restore-refuses-a-rack-that-add-took](bug-restore-refuses-a-rack-that-add-took.md) · [endless-timeout-ends-at-once-in-python](bug-endless-timeout-ends-at-once-in-python.md) · [doctor-blames-a-healthy-server-by-chance](bug-doctor-blames-a-healthy-server-by-chance.md) · [undrain-waits-for-the-wrong-things](bug-undrain-waits-for-the-wrong-things.md) · [python-watch-left-by-break-deadlocks-its-client](bug-python-watch-left-by-break-deadlocks-its-client.md) · [doctor-misses-settings-that-differ](bug-doctor-misses-settings-that-differ.md) · [doctor-misses-a-stuck-swap-or-removal](bug-doctor-misses-a-stuck-swap-or-removal.md) · [ipv6-address-in-another-spelling-takes-no-tls-client](bug-ipv6-address-in-another-spelling-takes-no-tls-client.md) |

These are open, and have entries of their own, worst first: [old-images-beside-an-absentee-pass-a-roll-call](bug-old-images-beside-an-absentee-pass-a-roll-call.md) · [sites-that-share-nothing-restore-out-of-order](bug-sites-that-share-nothing-restore-out-of-order.md) · [refusal-dies-with-its-disks-and-its-leader](bug-refusal-dies-with-its-disks-and-its-leader.md) · [overload-feeds-itself](bug-overload-feeds-itself.md) · [last-beat-outlives-its-verdict](bug-last-beat-outlives-its-verdict.md) · [slow-clock-keeps-a-group-behind-after-an-outage](bug-slow-clock-keeps-a-group-behind-after-an-outage.md) · [coming-epoch-has-settled-when-a-leader-dies-ahead](bug-coming-epoch-has-settled-when-a-leader-dies-ahead.md) · [volume-with-no-process-at-home-cannot-fail-over](bug-volume-with-no-process-at-home-cannot-fail-over.md) · [one-restart-counts-as-three](bug-one-restart-counts-as-three.md) · [slow-clock-makes-a-far-proposal-unavailable](bug-slow-clock-makes-a-far-proposal-unavailable.md)

## Superseded entries

| Replaced by | Entries |
|---|---|
| [One failure detector](failure-detector.md) | [The roll call, and the timeout](roll-call.md) · [Who is alive](liveness.md) · [Rare beats, for 1,000 servers](rare-beats.md) · [A head start](head-start.md) · [Seals on time, and watchers late](lost-speakers.md) · [A mass restart](mass-restart.md) · [A beat lost with its board](lost-board.md) · [A starved pod](starved.md) |
| [gRPC over nghttp2](nghttp2.md) | [gRPC's own library](grpc-threads.md) |
| [Debian's libraries](debian-libraries.md) | [Small programs](small-programs.md) |
| [The current figures](../docs/performance.md) | [Older figures](older-figures.md) · [Those of separate machines](real-machines-figures.md) |
