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
| The protocol | [Two buffers and a log](log-layout.md) · [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) · [The pod map](pod-map.md) · [Repairing it](map-repair.md) · [Whose clock makes a tick](clocks.md) · [A power cut, and a machine that stays dead](power-cuts.md) |
| Failover | **[Early failover, and one failure detector](failure-detector.md)** · [The worst faults](rescue.md) · [Late seals](late-seals.md) · [Clients](client-failover.md) · [Refusals](refusals.md) · [Stale tables](stale-tables.md) · [Which memory graph](memory-graph.md) · [Copies in sync](in-sync-sets.md) · [Going home](going-home.md) · [Storage daemons](keepalive.md) · [Two runs, one token](runs.md) |
| Cost | [Groups, leaders, durability and transport](groups-and-leaders.md) · [The hot paths](hot-paths.md) · [The slowest reads](tails.md) · [Every server watches its shards](exchanges.md) · [Watches share what they fetch](shared-watches.md) · [Four collapses](overload.md) · [Admission](admission.md) · [Flat memory](flat-memory.md) · [etcd beside it](etcd.md) · [A crowd at the last process](last-process.md) · [What a calm pod costs](calm-cost.md) · [One writer](one-writer.md) · [1,000 servers on one machine](thousand.md) |
| Memory hosts | [Their rules](memory-rules.md) · [As unkind as a card](cards.md) · [Their storage](memory-storage.md) · [Slow disks](slow-disks.md) · [The scrub](scrub.md) · [Full disks](full-disks.md) · [The archive](archive.md) |
| The fabric | [Rings against TCP](rings-against-tcp.md) · [The event loop](loop.md) · [Callbacks and their owners](callbacks.md) · [Reconnecting](reconnecting.md) · [Authentication](authentication.md) |
| Running it | [Rolling upgrades](upgrades.md) · [gRPC over nghttp2](nghttp2.md) · [Debian's libraries](debian-libraries.md) · [Keys](keys.md) · [Local pods](local-pods.md) · [The live page](live-page.md) · [Seeing verdicts](seeing-verdicts.md) · [Separate machines](real-machines.md) · [The default timeout](default-timeout.md) · [Backups](backup.md) |
| Using it | [A block device](block-device.md) |
| Evidence | [Bugs, and what found them](bugs.md) · [Checks that were changed](separate-review.md) · [The simulator](simulator.md) · [Its stalls](stalls.md) · [Its stopwatch](timed-simulation.md) · [The model](model.md) · [The bench](bench.md) · [What it could not see](stricter-bench.md) · [Fuzzers and lint](checks.md) · [Assertions, and tests near the code](unit-tests.md) · [The build, and a trial on a fresh machine](build.md) · [Names](names.md) · [Less](less.md) |

## Bugs mended in 0.3.0

Worst first. Each says how it showed, its cause, its fix and its test. Those that are still open are in [the README](../README.md#known-issues).

| Cause | Bugs |
|---|---|
| A fork does not meet the old branch | [recover-while-the-new-cell-is-down-decides-twice](bug-recover-while-the-new-cell-is-down-decides-twice.md) · [recover-ignores-what-other-lost-groups-show](bug-recover-ignores-what-other-lost-groups-show.md) · [fork-leaves-out-a-member-that-answers](bug-fork-leaves-out-a-member-that-answers.md) · [fork-leaves-out-a-member-that-lags](bug-fork-leaves-out-a-member-that-lags.md) · [returning-memory-undoes-a-second-recovery](bug-returning-memory-undoes-a-second-recovery.md) · [rollbacks-beyond-a-minority-are-not-honoured](bug-rollbacks-beyond-a-minority-are-not-honoured.md) · [later-restore-goes-back-a-year](bug-later-restore-goes-back-a-year.md) · [woken-process-excuses-a-server-that-moved-groups](bug-woken-process-excuses-a-server-that-moved-groups.md) · [fork-names-a-record-that-lost](bug-fork-names-a-record-that-lost.md) · [recovery-takes-up-a-dead-branch](bug-recovery-takes-up-a-dead-branch.md) |
| A recovery gives up too much | [recover-drops-all-history-on-a-failed-read](bug-recover-drops-all-history-on-a-failed-read.md) · [recover-loses-more-than-it-shows](bug-recover-loses-more-than-it-shows.md) · [recover-ignores-logs-beyond-the-journal](bug-recover-ignores-logs-beyond-the-journal.md) · [old-confirmation-consents-to-a-later-loss](bug-old-confirmation-consents-to-a-later-loss.md) · [restart-of-the-map-strands-moved-groups](bug-restart-of-the-map-strands-moved-groups.md) · [one-lost-checkpoint-hides-sound-history](bug-one-lost-checkpoint-hides-sound-history.md) |
| A disk's error is misread | [read-error-at-start-erases-the-journal](bug-read-error-at-start-erases-the-journal.md) · [failed-sync-forgets-an-unreadable-journal](bug-failed-sync-forgets-an-unreadable-journal.md) · [clean-stop-after-a-failed-write-back-loses-history](bug-clean-stop-after-a-failed-write-back-loses-history.md) · [scrub-stops-at-a-bad-sector](bug-scrub-stops-at-a-bad-sector.md) · [unreadable-sector-stops-the-scrub](bug-unreadable-sector-stops-the-scrub.md) · [storage-that-keeps-a-probe-passes-for-working](bug-storage-that-keeps-a-probe-passes-for-working.md) |
| Copies are miscounted | [archive-that-lost-files-counts-as-whole](bug-archive-that-lost-files-counts-as-whole.md) · [restored-memory-with-short-logs-counts-as-whole](bug-restored-memory-with-short-logs-counts-as-whole.md) · [disks-replaced-by-the-runbook-lose-the-map](bug-disks-replaced-by-the-runbook-lose-the-map.md) · [replace-takes-the-maps-majority](bug-replace-takes-the-maps-majority.md) · [lagging-memory-overwrites-the-last-sound-copy](bug-lagging-memory-overwrites-the-last-sound-copy.md) · [catch-up-that-ends-within-an-entry-loses-history](bug-catch-up-that-ends-within-an-entry-loses-history.md) · [memory-that-gives-no-read-counts-as-whole](bug-memory-that-gives-no-read-counts-as-whole.md) · [groups-without-their-archives-pass-for-leaderless](bug-groups-without-their-archives-pass-for-leaderless.md) |
| Backups and files | [nightly-backup-destroys-the-only-copy](bug-nightly-backup-destroys-the-only-copy.md) · [backup-on-full-disks-breaks-its-chain](bug-backup-on-full-disks-breaks-its-chain.md) · [incremental-backups-never-fetch-history-that-returned](bug-incremental-backups-never-fetch-history-that-returned.md) · [backup-calls-unavailable-history-lost](bug-backup-calls-unavailable-history-lost.md) · [power-cut-empties-a-new-pods-settings](bug-power-cut-empties-a-new-pods-settings.md) · [init-deletes-the-folder-that-it-refuses](bug-init-deletes-the-folder-that-it-refuses.md) · [destroying-a-copy-takes-the-originals-witnesses](bug-destroying-a-copy-takes-the-originals-witnesses.md) · [backup-excuses-history-lost-after-a-restore](bug-backup-excuses-history-lost-after-a-restore.md) · [backup-on-full-disks-lacks-the-last-epoch](bug-backup-on-full-disks-lacks-the-last-epoch.md) · [destroy-deletes-a-backup-in-the-pods-folder](bug-destroy-deletes-a-backup-in-the-pods-folder.md) · [down-hides-a-stop-that-was-not-clean](bug-down-hides-a-stop-that-was-not-clean.md) |
| The last copy in sync | [removal-takes-the-last-copy-in-sync](bug-removal-takes-the-last-copy-in-sync.md) · [replace-takes-the-last-copy-in-sync](bug-replace-takes-the-last-copy-in-sync.md) · [forgotten-id-is-given-to-a-blank-server](bug-forgotten-id-is-given-to-a-blank-server.md) · [dropped-server-is-named-by-a-passed-over-value](bug-dropped-server-is-named-by-a-passed-over-value.md) · [blank-server-stays-in-sets-after-any-loss](bug-blank-server-stays-in-sets-after-any-loss.md) · [leaving-primary-stops-its-volume](bug-leaving-primary-stops-its-volume.md) |
| Changes that are refused, repeated or misdirected | [refused-shards-force-has-changed-the-sets](bug-refused-shards-force-has-changed-the-sets.md) · [bad-input-moves-shards](bug-bad-input-moves-shards.md) · [late-try-undoes-a-later-change](bug-late-try-undoes-a-later-change.md) · [stalled-server-undoes-a-later-change](bug-stalled-server-undoes-a-later-change.md) · [another-pods-map-takes-over](bug-another-pods-map-takes-over.md) · [client-adopts-another-pod](bug-client-adopts-another-pod.md) · [reused-address-takes-a-call](bug-reused-address-takes-a-call.md) · [who-owns-takes-a-word-for-shard-0](bug-who-owns-takes-a-word-for-shard-0.md) |
| An old map, and untrue refusals | [old-map-gives-shards-to-former-candidates](bug-old-map-gives-shards-to-former-candidates.md) · [at-once-through-an-old-map](bug-at-once-through-an-old-map.md) · [old-map-keeps-a-dropped-primary](bug-old-map-keeps-a-dropped-primary.md) · [old-map-calls-a-good-request-malformed](bug-old-map-calls-a-good-request-malformed.md) · [refused-by-an-old-map-and-then-wins](bug-refused-by-an-old-map-and-then-wins.md) · [refused-try-wins-later](bug-refused-try-wins-later.md) · [at-once-is-unavailable-in-a-healthy-pod](bug-at-once-is-unavailable-in-a-healthy-pod.md) · [late-seal-keeps-a-former-candidate](bug-late-seal-keeps-a-former-candidate.md) · [primary-outside-its-set](bug-primary-outside-its-set.md) · [woken-leader-refuses-a-timely-proposal](bug-woken-leader-refuses-a-timely-proposal.md) · [log-names-a-map-that-no-notice-has](bug-log-names-a-map-that-no-notice-has.md) · [lasting-refusals-fill-a-group](bug-lasting-refusals-fill-a-group.md) |
| Runs and tokens | [two-runs-act-as-one-primary](bug-two-runs-act-as-one-primary.md) · [woken-old-run-ends-the-new-one](bug-woken-old-run-ends-the-new-one.md) · [table-keeps-a-token-that-the-pod-refuses](bug-table-keeps-a-token-that-the-pod-refuses.md) · [table-in-a-backlog-passes-for-current](bug-table-in-a-backlog-passes-for-current.md) · [run-that-hung-between-its-calls-ends-the-new-one](bug-run-that-hung-between-its-calls-ends-the-new-one.md) |
| The block device | [empty-copy-wipes-the-good-ones](bug-empty-copy-wipes-the-good-ones.md) · [dead-clients-write-undoes-the-next-clients](bug-dead-clients-write-undoes-the-next-clients.md) · [failed-sync-leaves-a-stale-copy-in-sync](bug-failed-sync-leaves-a-stale-copy-in-sync.md) · [left-out-copy-passes-for-equal](bug-left-out-copy-passes-for-equal.md) · [one-slow-read-keeps-a-volume-in-doubt](bug-one-slow-read-keeps-a-volume-in-doubt.md) · [unmounted-last-copy-loses-its-writes](bug-unmounted-last-copy-loses-its-writes.md) |
| Crashes | [year-old-beat-crashes-whoever-reads-it](bug-year-old-beat-crashes-whoever-reads-it.md) · [full-dev-shm-kills-processes](bug-full-dev-shm-kills-processes.md) · [one-ping-takes-a-gigabyte](bug-one-ping-takes-a-gigabyte.md) · [table-calls-back-after-it-is-destroyed](bug-table-calls-back-after-it-is-destroyed.md) · [commands-abort-on-a-full-disk](bug-commands-abort-on-a-full-disk.md) |
| Ways in | [local-user-takes-a-link-to-the-memory](bug-local-user-takes-a-link-to-the-memory.md) · [local-user-freezes-both-daemons](bug-local-user-freezes-both-daemons.md) · [added-server-revives-a-retired-token](bug-added-server-revives-a-retired-token.md) · [stranger-owns-every-volume](bug-stranger-owns-every-volume.md) · [expired-certificate-keeps-its-role](bug-expired-certificate-keeps-its-role.md) |
| Strangers | [silent-strangers-fill-a-daemon](bug-silent-strangers-fill-a-daemon.md) |
| A memory that answers, and does not work | [power-cut-and-one-full-disk](bug-power-cut-and-one-full-disk.md) · [power-cut-and-one-hung-disk](bug-power-cut-and-one-hung-disk.md) · [one-hung-host-stops-takeovers-on-slow-disks](bug-one-hung-host-stops-takeovers-on-slow-disks.md) · [one-hung-spare-bars-recovery](bug-one-hung-spare-bars-recovery.md) · [hung-disk-stalls-a-recovery-in-silence](bug-hung-disk-stalls-a-recovery-in-silence.md) |
| History outgrows its room | [failing-syncs-stop-reads-of-history](bug-failing-syncs-stop-reads-of-history.md) |
| No way forward or back | [stale-member-bars-recovery-after-a-move](bug-stale-member-bars-recovery-after-a-move.md) · [one-death-during-a-recovery-stops-the-group](bug-one-death-during-a-recovery-stops-the-group.md) · [one-dead-server-bars-recovery-after-a-power-cut](bug-one-dead-server-bars-recovery-after-a-power-cut.md) |
| Slow is taken for dead | [slow-pod-stops-every-takeover-of-a-volume](bug-slow-pod-stops-every-takeover-of-a-volume.md) |
| Volumes stop beside good copies | [hung-disk-blocks-the-daemons-port](bug-hung-disk-blocks-the-daemons-port.md) · [volumes-stop-while-their-copies-live](bug-volumes-stop-while-their-copies-live.md) · [gateway-without-a-table-hangs](bug-gateway-without-a-table-hangs.md) |

## Superseded entries

| Replaced by | Entries |
|---|---|
| [One failure detector](failure-detector.md) | [The roll call, and the timeout](roll-call.md) · [Who is alive](liveness.md) · [Rare beats, for 1,000 servers](rare-beats.md) · [A head start](head-start.md) · [Seals on time, and watchers late](lost-speakers.md) · [A mass restart](mass-restart.md) · [A beat lost with its board](lost-board.md) · [A starved pod](starved.md) |
| [gRPC over nghttp2](nghttp2.md) | [gRPC's own library](grpc-threads.md) |
| [Debian's libraries](debian-libraries.md) | [Small programs](small-programs.md) |
| [The current figures](../docs/performance.md) | [Older figures](older-figures.md) · [Those of separate machines](real-machines-figures.md) |
