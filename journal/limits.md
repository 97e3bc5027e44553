# The limits of 0.2.0

The documents of 0.2.0 had 33 limits that took back part of [a promise](../tests/promise-check/promises.md), which `git show 6c51a194:docs/promises-of-0.2.0.md` lists. Each part of each is now mended,
or [an open bug](../README.md#known-issues) with a test, or has no fix. The last is shown by two runs that no process can tell apart, and that call for opposite acts.

## Mended

| # | By |
|---|---|
| L1 | [A sync time expires](bugs/dead-slow-disk-puts-calls-off.md), and [a hung disk puts off no call](bugs/hung-disk-holds-calls-for-a-minute.md) |
| L2 | The seeds' causes: [one](bugs/one-slow-read-stretches-timeouts-for-good.md), [two](bugs/restart-during-a-fill-leaves-memories-never-whole.md), [three](bugs/old-beat-revives-a-dead-server.md), [four](bugs/dead-slow-disk-puts-calls-off.md), [five](bugs/stale-route-waits-for-gossip.md), [six](bugs/back-off-outlives-its-rescue.md) |
| L16 | [A stale member bars no recovery](bugs/stale-member-bars-recovery-after-a-move.md) |
| L19, in part | [A refusal is in the log](bugs/refused-try-wins-later.md) |
| L20, in part | [A leader that falls at the tick](bugs/timely-proposal-loses-its-turn.md), [also in a mass fault](bugs/late-proposer-loses-its-turn-in-a-mass-fault.md), and [one that is late with a million values](bugs/late-leader-passes-over-a-million-proposals.md). And [a proposer that nobody awaits](bugs/unawaited-proposer-loses-its-turn.md) |
| L21 | [Every table hears of each tenure](bugs/table-keeps-a-token-that-the-pod-refuses.md) |
| L22 | [Only a named run gets a token or changes a set](bugs/default-tables-give-two-runs-one-token.md) |
| L23, in part | [The order of runs outlasts the process](bugs/woken-old-run-ends-the-new-one.md) |
| L25, in part | [Sets are in doubt after a loss](bugs/recovery-names-a-dropped-copy.md), and [only a client that knows so ends the wait](bugs/any-proposal-ends-the-wait-after-a-loss.md) |
| L26, in part | [An outage between two ticks](bugs/first-daemon-back-between-two-ticks-takes-every-shard.md) |
| L27, in part | Waits outlast [their leaders](bugs/waits-begin-again-with-each-leader.md) and [their processes](bugs/waits-begin-again-when-every-process-restarts.md) |
| L28, in part | [A restart of the map needs the newest](bugs/forgotten-id-is-given-to-a-blank-server.md) |
| L29, in part | [The map allows for slow disks, and finds those that hang](bugs/pod-map-on-bad-disks.md) |
| L30, in part | [A recovery needs the newest map](bugs/recover-while-the-new-cell-is-down-decides-twice.md) |
| L32, in part | [No repeated write lands after another's](bugs/dead-clients-write-undoes-the-next-clients.md) |

## Open

| # | Test |
|---|---|
| L3 | `lone-survivor-of-a-thousand-is-late`. Separate machines have not been measured again |
| L4, and L6 where no stall caused the failover | `overload-feeds-itself` |
| L17 | `full-disks-hide-a-last-record-without-its-majority` |
| L19, after a recovery | [Mended](bugs/far-refusal-is-lost.md) |
| L27, for waits | `waits-begin-again-when-every-machine-reboots`, `map-keeps-a-dead-memory-while-every-run-is-short` |
| L30, with old images | [Mended](operators-word.md) |

## No fix

| # | One run | The other, which looks the same | So |
|---|---|---|---|
| L5 | The pod is given too little CPU, and will get more | It never will | No protocol is sure to decide without some timing (Fischer, Lynch and Paterson). It stays right |
| L6 | A server stalls for longer than the timeout | It has died | Its shards move. The timeout is a setting |
| L7 | A cell is cut off with its memories | All other cells have died | Promise 4 has it go on, with the primaries that it can see |
| L8 | Most hosts hang, and the old leader's write is on its way | The leader is dead | Only a host can take the grant from it, and no successor can write without one |
| L9, L13 | Three of five disks return from a power cut, or a first start, as they were | One is an old copy, and lacks a decision that the absent two have | To resume could decide twice. `rollbacks` and `tenure vouch` say which to assume |
| L9, the minute | Four of five return as they were, and the fifth is dead | Two are old copies, and the fifth is still booting | Only a wait tells them apart. `replace_after_ms` says how long |
| L10 | With memory durability, nothing was decided since the last sync | Something was, and the power cut took it | No disk has it, so the group refuses, and a recovery writes those epochs off. `tenure init` chooses disk durability |
| L11 | Every machine loses power. Every disk is sound, and the log ends here | It went on, and more disks are old copies than `rollbacks` allows for, or a vouch is false. Their logs are as old as their journals, and every process that knew of more has restarted, or is silent throughout the inquiry | Nothing in reach differs, since a process needs nothing on disk. To refuse in both is never to resume, and to wait for every process breaks promise 4. If a process or a log does show more, [the group refuses](watermarks.md) |
| L12 | The lost memories held one value for an instance | They held another | Any answer would be a guess. Likewise for how far they got, if the clocks were ahead |
| L12, the rest | A group's disks return as they were | It was recovered meanwhile, and these, which were given up, have taken the place of all that got the fork | As L11: no memory that answers has a trace of the fork, and no process that answers remembers it |
| L14 | A cut falls in a change of members, and the side with a majority of the old sees it begun | The other side has seen it decided, and goes on with a majority of the new | It must wait. So must the other side, while the change may have lost |
| L15 | A process has only an old map, and all that this names is down | The pod has grown, by servers that run no process | It has no address to ask, and nobody to call it |
| L18 | Every archive is away, and holds one history | It holds another | The bytes are nowhere in reach. `archive_keep_mib` says how much stays |
| L20, the rest | A failover takes an instance, and no proposal comes | One is on its way | To wait is to fail over at the tick, as `failover = "tick"` does |
| L20, likewise | After a takeover a process shows life, and has nothing to send | It has a proposal, and stalls just then | Any wait is too short for some stall, and to wait a whole timeout [missed epochs](bugs/late-proposer-loses-its-turn-in-a-mass-fault.md) |
| L23, the rest | A run has just started | An older one hung before its first call | The calls are the same |
| L23, likewise | A process has lost its list of runs, and two call. The one with the later stamp is newer | The clock was set back between them, or the older repeats no stamp | A process answers a run though it reaches no memory, and needs nothing on disk. So no trace need be left. They still share no token |
| L24 | A client that ignores `Failover`s has no news, and its primary lives | It has died since the last seal | Such a client hears only of seals, and none may come before its tick |
| L24, the rest | A shard's primary dies for the third time in an epoch, and that is the last | Its primaries will go on dying as fast | Each failover uses an epoch up, so their number between two ticks needs some bound, or the log leaves time behind. Two is a choice, which D27 promises |
| L25, the rest | After a loss, an operator says that a shard's candidates did not change | They did | Only the lost records knew. Without that word [every shard waits](bugs/restore-names-a-copy-that-a-first-set-dropped.md) |
| L26, the rest | Other daemons, or their processes, will soon return | They never will | A lone survivor must not wait. Shards go home when they do |
| L27, for a vouch | A new process finds heirs, and nobody has vouched | Somebody has, to a process that died before it wrote anything | It must not resume. `tenure vouch` repeats itself, and succeeds only once the groups have resumed, when the vouch is needed no more |
| L28, the rest | Most of the map's memories have forgotten, and held no newer map | They held one, of which no server that answers knows, nor the caller | Promise 5 holds for the map too, so only an operator restarts it. [Their word](../docs/pod-map.md#is-the-map-the-newest) stands for the lost majority |
| L29, the rest | The last process is leaving, and another will start | None will | If it stopped, promise 4 would fail |
| L31 | A process has restarted, and missed a signal | Its last run took that signal, and somebody replays it | The sender hears the same, and must repeat it in the first, or failover waits. It costs time, and never a right answer |
| L31, the rest | A server sends something | Whoever has its key sends the same | Only keys tell them apart, and Tenure assumes that no server lies. A certificate is revoked [by its name](../docs/keys.md#clients-certificates), so no list is read |
| L32, the rest | A volume's copies in sync go on, and their disks last | All of those disks are lost later | No number of copies outlasts that. A write now [waits for two](safe-defaults.md) |
| L33 | Three of a group's five memories are without power | They are cut off, and deciding with another process | Promise 5 forbids a guess. No placement helps: whichever five a group has, three of them may be among the 25 |

## Limits that the fixes have added

| One run | The other, which looks the same | So |
|---|---|---|
| Servers that are replaced while down have lost their disks | They are only switched off, and have the last sound copy of some history | The first is how a pod is repaired, so any number may be replaced, though only with `--force` while a group has no leader. Only a local pod's disks are erased by the command. Keep a real one until `tenure doctor` calls every group whole |
| A group comes out of an outage with three memories of five, and one of their clocks is behind | That clock is right, and the other two are ahead | No seal may come early, so it [stays as far behind as it was down](bugs/slow-clock-keeps-a-group-behind-after-an-outage.md). Proposals wait for it, for up to a minute |
| A caller asks for the coming epoch, names no shard, and means a group that is ahead | It means one that is over 64 ticks behind that | No epoch suits both. `coming_epoch(shard)` does |
| Every copy of a volume has restarted, one has a file of the present set, and the others' disks are lost | That file is an old copy, and the other disks are only not mounted | D110 has it go on in the first. In the second that loses the writes since the copy was made |
| A write to a volume went unanswered, and was never done. Others have written since | It was done, and they have written over it | A copy remembers only so many writes. To repeat it could undo theirs, so the client gets an I/O error |
| A group has no room for another refusal, and a far proposal never comes again | A try of it comes when its epoch is near | D6 needs each refusal kept, and D98 a bound. So it is `UNAVAILABLE` |
| A server restarts from an old disk | It is a clone that has taken the original's IP address, and so cut it off | It has every file and the address. [It is dismissed](../docs/fabric.md#one-machine-for-each-server) once the original is heard again |
| In a cell that has been stalling or restarting, a process is silent for a timeout, and has stalled again | It has died | As L6. D30 has the pod wait, and D25 has it act. It waits [some timeouts more](../docs/failover.md) |
| Many connections of one role and address are a crowd of modest clients | All but one are a flood | They take turns alike, so that one waits |
| At a removal's last step, a copy that stays is in sync, as its set says | It has just been lost, and the primary's list is late, or went only to a leader that fell before any log took it. | A removal must end in the first. The primary has heard no `DECIDED`, and must go on asking. [Keep a removed server's disks](../docs/shards.md#the-last-copy) |
| A server is removed or replaced, and the other copy's server lives | That one died too lately to be suspected | As if it had died just afterwards. Keep the disks likewise |
| A memory that is down is replaced, and stays down | It comes back just after the check | The dead must stay replaceable. Its log [is then as if it had never come back](bugs/memory-that-votes-is-replaced-as-dead.md) |
| A volume's set changed while all its daemons were down, and their files are the newest | Those files are old copies, and the newest lay on the disk that is blank | No primary has seen either. So [it waits for an operator](bugs/unanswered-takeover-waits-for-an-operator.md) |
| A backup has no note of archives, and its pod had none | Its pod had some | The files are the same. It [restores into `memory/`](bugs/restore-ignores-the-archive.md), and the guide says how to move history on |
| A stopping host's child waits for an archive's mount, which will answer | It never will | No signal ends that wait. The child holds no lock or port, and ends with `umount -f` |

One limit that a fix added has been mended: [a lost map passed proposals over](bugs/lost-map-passes-proposals-over.md).

Old images and restores at sites that share nothing had such proofs too, and [now take an operator's word](operators-word.md). One limit that stood here [had a fix after all](bugs/leap-hides-a-queue-from-a-table.md).

## Read again for 0.5.0

| Limit | Verdict |
|---|---|
| A pod begins twice | [Mended](bugs/recovery-without-dir-lets-the-pod-begin-again.md) for a recovery. A copy of `unbegun` that is put back, beside machines that were all reinstalled, is byte for byte a new pod |
| A recovery after wrong clocks | Mended, [for silent rescuers](bugs/recovery-misses-the-epochs-of-a-silent-rescuer.md) and [for old files](bugs/recovery-trusts-a-stale-process-dir.md) |
| A removal takes the last copy | The race has no fix: a copy can be lost just after any check. The command erases no real machine's disks |
| A dropped copy serves again after `tenure resume` | Only the lost records knew whether a set had changed. Every shard waits, and `resume` refuses once any surviving record shows a set. To take no word at all would stop storage without sets for ever |
| A recovery misses a fork of 0.2.0 | [The ballot is stored nowhere](bugs/recovery-misses-a-fork-of-the-last-release.md), and the preview shows the loss |
