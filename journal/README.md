# The journal

The journal has one entry for each design decision, with the problem, the options and their numbers, and the wrong guesses. Figures are as
they were measured at the time, and the current ones are in [docs/performance.md](../docs/performance.md).

## The main decisions

| Question | Decision | Entry |
|---|---|---|
| How can a pod decide when most processes are dead? | The votes lie in memories, which outlive processes | [Why this needs several machines](why-several-machines.md) |
| How is a stale leader stopped? | Its permission is revoked. Plain Disk Paxos was built too, and the result was a draw | [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) |
| Who shares whose memory, with 8 accessors? | Cells of 8, with one place left for a rescuer | [Which memory graph](memory-graph.md) |
| How does a log survive torn writes? | Two buffers, and only decided entries in the log | [Two buffers and a log](log-layout.md) |
| Must a failover wait for the tick? | No: it decides the next epoch at once | [Early failover](failure-detector.md) |
| What does a failover write? | A view of the servers, and no list of shards | [Views](views.md) |
| Who takes a dead server out of the sets? | The view that finds it dead | [Excusing](excusing.md), by [the rules for copies](copies.md) |
| Who keeps the rules of the data path? | A library with no I/O, which hands its user jobs and messages | [The replica library](replica.md) |
| Who leads? | Each process has a rank, and waits for its turn | [One rule for leading](one-rule-for-leading.md) |
| Whose clock makes a tick? | Those of a majority of the memory hosts | [Clocks](clocks.md) |
| How far is a disk trusted after a power cut? | Quorums allow for old copies | [Power cuts](power-cuts.md) |
| Can two releases decide together? | No | [One release at a time](one-release-at-a-time.md) |

## Every entry

Older entries use [older words](names.md#old-words-and-new). No entry is removed when its design is replaced: it says at its top what replaced it.

| Subject | Entries |
|---|---|
| Where we started | [Why this needs several machines](why-several-machines.md) · [The baseline](baseline.md) |
| Safe by default | [One release at a time](one-release-at-a-time.md) · [Switching releases](switching-releases.md) · [Changing tokens](changing-tokens.md) · [Safe defaults](safe-defaults.md) · [Watermarks](watermarks.md) · [The operator's word](operators-word.md) · [Telling machines apart](machines.md) |
| Format 3 | **[The records and messages](records-and-messages.md)** · [Candidates in the log](candidates-in-the-log.md) |
| Failover by the server | [Views](views.md) · [Packed columns](packed-columns.md) · [Watch pages](watch-pages.md) · [Folding clients](folding-clients.md) · [Fewer groups](fewer-groups.md) · [Starting 1,000 daemons](runs-in-batches.md) · [Where their time goes](crowded-thousand.md) · [Their changes, through the caches](changes-through-caches.md) · [Heirs, gathering and starved daemons](thousand-again.md) · [1,000 on separate machines](thousand-on-machines.md) · [The figures](redesign-figures.md) |
| Liveness | [Rounds](rounds.md) · [One rule for leading](one-rule-for-leading.md) · [One rule for delivery](delivery.md) · [Pulses](pulses.md) · [One scheduler for background packets](packet-scheduler.md) · [What it still misses](liveness-misses.md) |
| Tuning | **[The figures of 0.6.0](figures-of-0.6.0.md)** · [Where the time of a write stall goes](where-the-time-goes.md) · [From a verdict to a write](the-faults-own-path.md) · [Its figures](tuning-figures.md) · [The figures of 0.4.0](final-figures.md) · [Deciding before listing](deciding-before-listing.md) · [Telling before sealing, and each miss](telling-before-sealing.md) · [From a verdict to a client](failover-hops.md) · [The client's transport](client-transport.md) · [What safety cost](cost-of-safety.md) · [What the fixes of 0.7.0 cost](cost-of-0.7.0.md) |
| For operators | [Creating shards](creating-shards.md) · [Listing shards](listing-shards.md) · [Moving one shard](moving-a-shard.md) · [Zones](zones.md) · [Maintenance](maintenance.md) · [Accidents](accidents.md) |
| For storage daemons | **[A disk goes only on proof](proof-of-copies.md)** · **[What belongs where](identity.md)** · **[Destroying nothing on a guess](no-guesses.md)** · [The premises of a change of homes](premises-of-homes.md) · [Where a volume's history forked](forks.md) · **[Views that excuse the dead](excusing.md)** · **[Homes, sets and tenures](copies.md)** · **[Homes in the log](homes.md)** · **[Moving copies](moving-copies.md)** · [Work that gives way](giving-way.md) · [Late daemons](late-daemons.md) · [Views side by side](views-side-by-side.md) · [Returning daemons](returning-daemons.md) · **[The replica library](replica.md)** · [Its failover, timed](replica-failover.md) · [Serve](serve.md) · [Copies out of sync](out-of-sync.md) · [Hand-overs](hand-overs.md) · **[Resigning](resigning.md)** · **[Primaries that do not serve](unserved.md)** |
| The protocol | [Two buffers and a log](log-layout.md) · [Permissions, or plain Disk Paxos](permissions-or-disk-paxos.md) · [The pod map](pod-map.md) · [Repairing it](map-repair.md) · [Whose clock makes a tick](clocks.md) · [A power cut, and a machine that stays dead](power-cuts.md) · [What a recovery keeps](recovery.md) |
| Failover | **[Early failover, and one failure detector](failure-detector.md)** · [The worst faults](rescue.md) · [Late seals](late-seals.md) · [Clients](client-failover.md) · [Refusals](refusals.md) · [Stale tables](stale-tables.md) · [Which memory graph](memory-graph.md) · [Copies in sync](in-sync-sets.md) · [Going home](going-home.md) · [Storage daemons](keepalive.md) · [Two runs, one token](runs.md) |
| Cost | [Groups, leaders, durability and transport](groups-and-leaders.md) · [The hot paths](hot-paths.md) · [The slowest reads](tails.md) · [Every server watches its shards](exchanges.md) · [Watches share what they fetch](shared-watches.md) · [Four collapses](overload.md) · [Admission](admission.md) · [Flat memory](flat-memory.md) · [etcd beside it](etcd.md) · [A crowd at the last process](last-process.md) · [What a calm pod costs](calm-cost.md) · [One writer](one-writer.md) · [1,000 servers on one machine](thousand.md) |
| Memory hosts | [Their rules](memory-rules.md) · [As unkind as a card](cards.md) · [Their storage](memory-storage.md) · [Slow disks](slow-disks.md) · [The scrub](scrub.md) · [Full disks](full-disks.md) · [Late mounts](late-mounts.md) · [The archive](archive.md) |
| The fabric | [Rings against TCP](rings-against-tcp.md) · [The event loop](loop.md) · [Callbacks and their owners](callbacks.md) · [Reconnecting](reconnecting.md) · [Authentication](authentication.md) |
| Running it | [gRPC over nghttp2](nghttp2.md) · [Debian's libraries](debian-libraries.md) · [Keys](keys.md) · [Local pods](local-pods.md) · [Copied folders](copied-folders.md) · [The live page](live-page.md) · [Seeing verdicts](seeing-verdicts.md) · [Separate machines](real-machines.md) · [The redesign on them](real-machines-redesign.md) · [Their clocks, power and disks](faults-on-machines.md) · [The default timeout](default-timeout.md) · [Backups](backup.md) |
| Using it | [A block device](block-device.md) · [Its move onto the library](block-device-on-the-library.md) · [Its writer numbers](writer-numbers.md) |
| Evidence | [Bugs, and what found them](bugs.md) · [The limits of 0.2.0](limits.md) · [Checks that were changed](separate-review.md) · [The simulator](simulator.md) · [Its stalls](stalls.md) · [Its stopwatch](timed-simulation.md) · [The model](model.md) · [The bench](bench.md) · [What it could not see](stricter-bench.md) · [Fuzzers and lint](checks.md) · [Assertions, and tests near the code](unit-tests.md) · [The build, and a trial on a fresh machine](build.md) · [Names](names.md) · [Less](less.md) · [One record of the promises](one-record.md) |

## Bugs and reviews

[Each bug has an entry](bugs/README.md) in a folder of its own. The separate reviews of 0.4.0 are of [clients](reviews/0.4.0-clients.md) · [last check](reviews/0.4.0-last-check.md) · [lists](reviews/0.4.0-lists.md) · [losses](reviews/0.4.0-losses.md) · [machines](reviews/0.4.0-machines.md) · [promise check](reviews/0.4.0-promise-check.md) · [release](reviews/0.4.0-release.md) · [the redesign's promises](reviews/0.4.0-redesign-check.md) · [its changed tests](reviews/0.4.0-redesign-tests.md) · [a daemon from the documents](reviews/0.4.0-a-daemon-from-the-documents.md) · [a week of operating it](reviews/0.4.0-a-storage-teams-week.md) · [the features' changed tests](reviews/0.4.0-features-changed-tests.md) · [the features' promises](reviews/0.4.0-features-check.md) · [the rules changed before the release](reviews/0.4.0-release-changed-rules.md).

For 0.5.0 there are [the one check of what may be taken away](one-check.md), which 0.6.0 turned into [a demand for proof](proof-before-a-disk-goes.md), [the cost of replay](replay-cost.md), [what the fixes cost](cost-of-0.5.0.md) and [the promises that have conditions](weakened-promises.md).
Leads were followed in [liveness](liveness-leads.md) and [the libraries](leads-of-the-api-and-libraries.md). There are second readings of [the changed tests](reviews/0.5.0-changed-tests.md), [more of them](reviews/0.5.0-more-changed-tests.md), [later ones](reviews/0.5.0-later-changed-tests.md), [the last](reviews/0.5.0-last-changed-tests.md) and [the promise check](reviews/0.5.0-promise-check.md).

For 0.6.0 there is [a newcomer's walk through the manual](reviews/0.6.0-newcomer.md), [an attempt to break the fixes of losses](reviews/0.6.0-losses.md), [one to break excusing](reviews/0.6.0-excusing.md), [one to break homes](reviews/0.6.0-homes.md), [one to break moves and kept pages](reviews/0.6.0-moves-and-pages.md), [one to break upgrades and the block device](reviews/0.6.0-upgrades-and-block-device.md), and second readings of [the changed tests](reviews/0.6.0-changed-tests.md), [those that changed with homes](reviews/0.6.0-changed-tests-of-homes.md), [those that changed with upgrades and moves](reviews/0.6.0-tests-of-upgrades-and-moves.md) and [the last changes](reviews/0.6.0-last-changed-tests.md). [The last check](reviews/0.6.0-last-check.md) judges the release's promises under faults. [The proofs of earlier defects](reviews/0.6.0-old-proofs.md) were run again.

For 0.7.0 there are [the first checks of its fixes](reviews/0.7.0-first-checks.md).

Earlier releases had [the last check of 0.2.0](reviews/0.2.0-last-check.md) and [the promise check of 0.3.0](reviews/0.3.0-promise-check.md). The raw output of past runs is in [reports](reports).

Designs that were built and dropped are kept in [alternatives](alternatives), as patches and prototypes.

## Superseded entries

| Replaced by | Entries |
|---|---|
| [One failure detector](failure-detector.md) | [The roll call, and the timeout](roll-call.md) · [Who is alive](liveness.md) · [Rare beats, for 1,000 servers](rare-beats.md) · [A head start](head-start.md) · [A mass restart](mass-restart.md) |
| [One release at a time](one-release-at-a-time.md) | [Rolling upgrades](upgrades.md) |
| [gRPC over nghttp2](nghttp2.md) | [gRPC's own library](grpc-threads.md) |
| [Debian's libraries](debian-libraries.md) | [Small programs](small-programs.md) |
| [The current figures](../docs/performance.md) | [Those of 0.3.0](figures-of-0.3.0.md) · [Older figures](older-figures.md) · [Those of separate machines](real-machines-figures.md) · [Separate machines before the redesign](real-machines-before-the-redesign.md) |
