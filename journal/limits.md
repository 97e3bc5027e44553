# The limits of 0.2.0

The documents of 0.2.0 had [33 limits that took back part of a promise](../docs/promises-of-0.2.0.md#limits-that-contradict-a-promise). Each part of each is now mended,
or [an open bug](../README.md#known-issues) with a test, or has no fix. The last is shown by two runs that no process can tell apart, and that call for opposite acts.

## Mended

| # | By |
|---|---|
| L1 | [A sync time expires](bug-dead-slow-disk-puts-calls-off.md), and [a hung disk puts off no call](bug-hung-disk-holds-calls-for-a-minute.md) |
| L2 | The seeds' causes: [one](bug-one-slow-read-stretches-timeouts-for-good.md), [two](bug-restart-during-a-fill-leaves-memories-never-whole.md), [three](bug-old-beat-revives-a-dead-server.md), [four](bug-dead-slow-disk-puts-calls-off.md), [five](bug-stale-route-waits-for-gossip.md), [six](bug-back-off-outlives-its-rescue.md) |
| L16 | [A stale member bars no recovery](bug-stale-member-bars-recovery-after-a-move.md) |
| L19 | [A refusal is in the log](bug-refused-try-wins-later.md) |
| L20, in part | [A leader that falls at the tick](bug-timely-proposal-loses-its-turn.md), [also in a mass fault](bug-late-proposer-loses-its-turn-in-a-mass-fault.md), and [one that is late with a million values](bug-late-leader-passes-over-a-million-proposals.md) |
| L21 | [Every table hears of each tenure](bug-table-keeps-a-token-that-the-pod-refuses.md) |
| L23 | [The order of runs outlasts the process](bug-woken-old-run-ends-the-new-one.md) |
| L25, in part | [Sets are in doubt after a loss](bug-recovery-names-a-dropped-copy.md), and [only a client that knows so ends the wait](bug-any-proposal-ends-the-wait-after-a-loss.md) |
| L26, in part | [An outage between two ticks](bug-first-daemon-back-between-two-ticks-takes-every-shard.md) |
| L27 | Waits outlast [their leaders](bug-waits-begin-again-with-each-leader.md) and [their processes](bug-waits-begin-again-when-every-process-restarts.md) |
| L28, in part | [A restart of the map needs the newest](bug-forgotten-id-is-given-to-a-blank-server.md) |
| L29, in part | [The map allows for slow disks, and finds those that hang](bug-pod-map-on-bad-disks.md) |
| L30 | [A recovery needs the newest map](bug-recover-while-the-new-cell-is-down-decides-twice.md) |
| L32, in part | [No repeated write lands after another's](bug-dead-clients-write-undoes-the-next-clients.md) |

## Open

| # | Test |
|---|---|
| L3 | `lone-survivor-of-a-thousand-is-late`. Separate machines have not been measured again |
| L4, and L6 where no stall caused the failover | `overload-feeds-itself` |
| L17 | `full-disks-hide-a-last-record-without-its-majority` |
| L20, where a proposer is late and the next leader does not wait for it | `late-proposer-that-nobody-awaits-loses-its-turn` |

## No fix

| # | One run | The other, which looks the same | So |
|---|---|---|---|
| L5 | The pod is given too little CPU, and will get more | It never will | No protocol is sure to decide without some timing (Fischer, Lynch and Paterson). It stays right |
| L6 | A server stalls for longer than the timeout | It has died | Its shards move. The timeout is a setting |
| L7 | A cell is cut off with its memories | All other cells have died | Promise 4 has it go on, with the primaries that it can see |
| L8 | Most hosts hang, and the old leader's write is on its way | The leader is dead | Only a host can take the grant from it, and no successor can write without one |
| L9, L13 | Three of five disks return from a power cut, or a first start, as they were | One is an old copy, and lacks a decision that the absent two have | To resume could decide twice. `rollbacks` and `tenure vouch` say which to assume |
| L10 | With memory durability, nothing was decided since the last sync | Something was, and the power cut took it | No disk has it. `tenure init` chooses disk durability |
| L11 | Every disk is sound, and the log ends here | More are old copies than `rollbacks` allows for | Nothing that survives the cut differs. To refuse in both is never to resume |
| L12 | The lost memories held one value for an instance | They held another | Any answer would be a guess. Likewise for how far they got, if the clocks were ahead |
| L14 | A cut falls in a change of members, and the side with a majority of the old sees it begun | The other side has seen it decided, and goes on with a majority of the new | It must wait. So must the other side, while the change may have lost |
| L15 | A process has only an old map, and all that this names is down | The pod has grown, by servers that run no process | It has no address to ask, and nobody to call it |
| L18 | Every archive is away, and holds one history | It holds another | The bytes are nowhere in reach. `archive_keep_mib` says how much stays |
| L20, the rest | A failover takes an instance, and no proposal comes | One is on its way | To wait is to fail over at the tick, as `failover = "tick"` does |
| L22 | A call without a `life` is an onlooker's | It is a new run's | The first must be told the present token, and must end nobody's tenure |
| L23, the rest | A run has just started | An older one hung before its first call | The calls are the same |
| L24 | A client ignores `Failover`s | | It hears only of seals, and none may come before its tick. And each failover uses an epoch up, so their number between two ticks needs some bound, or the log leaves time behind |
| L25, the rest | A shard never had a set, and a volume whose disks are all blank is new | Its first set was lost too, and the disks are not mounted yet | To wait would stop every shard of a pod that keeps no sets, and every new volume |
| L26, the rest | Other daemons, or their processes, will soon return | They never will | A lone survivor must not wait. Shards go home when they do |
| L28, the rest | Most of the map's memories have forgotten, and held no newer map | They held one | Promise 5 holds for the map too |
| L29, the rest | The last process is leaving, and another will start | None will | If it stopped, promise 4 would fail |
| L31 | A signal is replayed to a process that has just started | The network was slow | It costs time, and never a right answer. Whoever has the pod's key is a server, and the brief has none that lies. A certificate is revoked [by its name](../docs/keys.md#clients-certificates) |
| L32, the rest | A volume's last copy goes on alone, and its disk lasts | The disk is lost later | It either stops on one copy or risks this. [The example](../docs/data-path.md#what-you-then-have) says how to choose the other |
| L33 | Three of a group's five memories are without power | They are cut off, and deciding with another process | Promise 5 forbids a guess. No placement spares every group when any 25 of 48 may fail: on average a group loses over half of its memories |

## Limits that the fixes have added

| One run | The other, which looks the same | So |
|---|---|---|
| Servers that are replaced while down have lost their disks | They are only switched off | The first is how a pod is repaired, so any number may be. Do not erase a disk that `tenure doctor` still asks for |
| A caller asks for the coming epoch, names no shard, and means a group that is ahead | It means one that is over 64 ticks behind that | No epoch suits both. `coming_epoch(shard)` does |
| The pod's clocks have leapt ahead, and a client's link has had a queue ever since | They have leapt less, and it has none | The client's table may pass for current by the length of that queue |
| Every copy of a volume has restarted, one has a file of the present set, and the others' disks are lost | That file is an old copy, and the other disks are only not mounted | To wait would stop a volume after any power cut that costs a disk |
