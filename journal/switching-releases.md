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

All are of a machine that was busy with other work, with TLS, TCP and synced disks.

| Pod | Load | Outcome of a switch there and back |
|---|---|---|
| 8 servers, 20,000 shards, by `tools/time-upgrade` | Stand-in daemons, and the bench's reads | Each command took under 3 s. No shard moved. The bench saw no missed epoch, and a watcher heard epochs at most 501 and 297 ms apart |
| 48 servers, 250,000 shards, likewise, at a load average of 100 on 32 cores | The same, with `--ttl-ms 2000` | Each command took under 5 s. No shard moved, and no answer was wrong. **The two switches missed 12 epochs together, where the aim is at most one each.** A watcher heard epochs 1,033 and 1,474 ms apart |
| 8 servers, 250,000 shards | The block device as it was before the replica library, with 16 volumes at 100 writes a second each | The longest writes took 26 and 38 ms. None was lost, and no volume moved |

The pod of 48 has yet to be timed on a quiet machine, with or without the block device. Seven other tries with it gave no figure. In six, most of the machine's cores were stolen: five failed before any switch, and one ran out of time. So did the seventh, under a load average of over 100.
