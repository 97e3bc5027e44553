# Switching releases while a pod runs

This replaces the stop and start of [one release at a time](one-release-at-a-time.md). Its rule stays: processes of two releases never work together.

## The problem

Two releases in a row changed the protocol, so each needed a stop of the whole pod. A server that was upgraded alone never joined, and its host marked its disk all the same, so the old program could not come back.
Running two releases side by side had caused 13 bugs. But Tenure survives the silence of all its processes anyway, so an upgrade can be that fault.

## The rules, and what checks them

[The protocol](../docs/protocol.md#switching-releases) has the five rules. They were written before the code, with these checks in the simulator:

- **The fence.** On one branch of a log, no record is decided under a lower generation than the record before it.
- **No early start.** Every grant that is asked for has a generation that the map's log has decided, and that names the protocol of the program which asks.
- **No combination.** No map that switches has a change of servers under way.
- All the other checks hold through a switch, and the pod settles epochs again once every server has the release that its log asks for.

## Options

| Question | Option | Outcome |
|---|---|---|
| How the release ranks in a key | Above the ballot, as the first number that is compared | **Unsafe.** A new process that chose ballot 50 before an old one took 100 would still get its grants, and decide under 50. A later takeover orders records by ballot, and would adopt the old one's half-written record |
| | In the ballot's high bits | A recovery makes its ballot from the time, and the map's version from that ballot. Not built |
| | **Beside the ballot: both must not fall** | A host only refuses more, so the proof of a takeover stands as it is |
| What the key holds | The protocol | It could never fall, so there would be no way back |
| | A count of switches | A process would need the map to know what the count means, and an old release may be unable to read that map |
| | **The format, the count and the protocol** | A key says by itself which release the pod runs |
| How the new program starts | The old one exits, and its unit starts the new | The unit waits 1 s, which is five epochs. A local pod has no unit |
| | **The process replaces its program** | It keeps its pid, and hands the generation on in its environment |
| When the old ones leave | Each as it gets the map | The first would leave before it had passed the map on |
| | **At a time in the map, just after a tick** | Most of an epoch is left for the takeovers |
| How shards stay | The switch announces its own restart | A leader that lacked the map would take the first to leave for dead |
| | **An announced restart comes first** | Two maps, and the second is refused without the first |
| A process that restarts between the installation and the switch | It waits | A power cut on that day would stop the pod until somebody reinstalled the old package |
| | **The package keeps each protocol's program, and it runs that** | One link. Without the package it waits |
| Who checks the logs | A process of the new release on each server | It would need places on the memories, which the running processes have |
| | **The new `tenure`, through `ReadLog`** | It has the same code for tables, and cannot write |

A host still stores a key as 16 bytes. The generation lies in the offset of that change, which was always 0, so old disks read as generation 0.

**A wrong guess:** that the way back could always be a switch. A separate review installed a release that passed the check and died as it ran. Nothing could decide the switch back, in the very case that going back is for.
So `--take-back` lets a waiting process begin a generation by itself, and the generation came to hold the format, by which that process knows that it can read the logs.

## The test

An earlier entry says that a test between two builds of the same sources proves nothing. That was true of rolling, where the danger lay in what the two releases said to each other. Here they say nothing, and the numbers are all that differs.
`server/config/release.cc` is compiled twice more, and linked with the same objects. That cannot show that a real later release reads this one's records, which is what `tests/stored` and `tenure upgrade --check` are for.

A switch with a new key in `secrets.toml` would have shut every process out of its memories, since the hosts keep the old key. The check now refuses that.

Of the first 3,280 storms, 20 failed, none of them on safety. In 19 the checks were at fault: they asked a dead process for ever, took a pod for at rest just before its switch, or wanted a map whose only copies lay on memories that stayed dead.
In the next 3,500, two failed long after their switches were over, and are not explained: a daemon's resignation never reached its process, and a recovery resumed a created shard with a set that the oracle did not know.

## Figures

`tools/time-upgrade` switches a pod of 48 servers and 250,000 shards there and back, with TLS, TCP, synced disks, a storage daemon on each server and the bench's reads. All of it shares one machine of 32 cores that ran nothing else.
The aim for each switch is at most one missed epoch, no moved shard, and no block write over 500 ms. The bench counts an epoch as missed if its watcher, which has to find a server again, has not heard all of it by the next tick.

| Daemons | Client | Stolen CPU in each run | Epochs missed in each run's two switches | Shards moved | Longest write, ms |
|---|---|---|---|---|---|
| Stand-ins | Handshakes all at once | 1, 0 and 1% | 2, 2, 2 | None | |
| The block device, with 32 volumes at 100 writes a second | The same | 1, 1 and 0% | 3, 3, 4 | None | Not timed: fio ended too early |
| The same | The same | 40, 13 and 4% | 12, 6, 4 | 20, 32, 25 | 245, 171, 314 |
| The same, in turn with those | One handshake at a time | 44, 3 and 13% | 10, 4, 2 | None | 618, 203, 156 |

Each command took 3.3 to 5 s. No answer was wrong, no write was lost, and no daemon was restarted. On the same machine under a load average of 100, two switches had missed 12 epochs.

**Where the time goes.** The old processes leave 25 ms after a tick. By the medians of the calm runs, the new ones have started 55 ms later and lead after 150 to 215 ms, which is about the next tick. So the pod itself seals that epoch late, but before the one after.
The rest is the client's. A trace showed a watch reaching a server 150 to 250 ms after every group had sealed. A client that has lost all its servers dials all 48, and took each handshake's step for all of them before the next step of any.
Checking a certificate takes 3 ms, so its first call left when nearly all were through. Now a turn of the client's loop checks one certificate, and the first connection's calls pass the others.
The first guesses were the new leaders' hold on their seals, and the back-off between two dials. Neither showed in the trace.

**The shards that moved** were at most as many as the volumes. In runs on a busy machine the same happened, only to volumes, and their histories put the moves 2 to 5 s away from any switch, while the tool was reading all primaries or copying programs.
A daemon resigns a volume whose other copies are silent for its patience, which is 100 ms here, and all copies share one disk. That is the likely cause, and the runs in the table were not traced.

**A false alarm.** One run reported 13 stale reads. A shard's renewal is in force ahead of its seal, like any failover, and in an announced restart it changes no value. The bench's watcher had missed the early word of it, and its checker did not count the seal's list of renewals.

## What an operator stumbled on

| Stumble | Now |
|---|---|
| Doctor said "Start it" of a process that waits for its release | A waiting process takes no calls, and its attachment to the memories looks like that of a paused one. But it answers the fabric's handshake with its protocol, so doctor has a live process try the path to each that is down |
| Another release's `server add --dir` started its own programs, which waited for ever | It refuses, as `replace` does |
| Each step of `upgrade` had the whole of `--wait`, and each look the whole of `--timeout` | The steps share one wait, and a look ends at most 2 s after it |
