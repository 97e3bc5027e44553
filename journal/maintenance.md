# Maintenance: safe drains, and restarts that move nothing

## The problem

A separate review drained a server while two others were off. The command exited with 0, and stopping the server stopped 5 groups of 16. Another drain took a last copy in sync. A reboot of 72 s made five groups
copy all their history. And nothing counted the sets that lacked a copy. [docs/maintenance.md](../docs/maintenance.md) has what was built.

## The check

| Option | Outcome |
|---|---|
| In the command, from a status | Two operators both see a healthy pod |
| A record in each group, as for a removal | It would order the drain with changes of sets too. But a primary must stay free to drop a dead copy a moment later, so it would promise no more |
| One drain at a time | A pod of 1,000 servers would take days to reboot |
| **In the map's log, from a status** | Built |

The groups are asked with the list of servers that are out of service. If that list differs when the map's log takes the change, they are asked again. The planted bug `kDrainByStaleStatus` leaves that out, and both copies of a shard are then drained.

The repeat of a decided drain is not checked, or a library's second try could be told "nothing has changed" of a server that is drained. The command asks `ok_to_stop` at its end instead, which also catches a death during the drain.
`ok_to_stop` is a case of its own in the request, and no flag: an older server would ignore a flag, and drain.

**A wrong guess:** that `remove` and `replace` had checks enough. A separate review drained one of a shard's two copies, and then removed the other, since both commands count a drained server as up.
They now refuse a server that is up and not drained while any checked drain lasts. That rests on the map's order, and leaves the counting to one check.

## Keeping a memory's places

The map has a time for each drained server, and a leader passes that memory over when it looks for those that are gone. A plain drain keeps it for 15 minutes. With none, the usual recipe would still copy history.
With no limit, a server that was drained because it keeps failing would leave its groups a vote short for good.

A script may run `undrain` while the machine boots. If that ended the wait, the memory would be replaced at once, having been away for longer than `replace_after_ms`. So the command ends it only once the memory votes.
At first it was enough that the memory was up, and the test under fio then saw a spare being filled in the 30 ms between. Now any undrain also leaves `replace_after_ms` of the wait.

## Short sets

A set replaced its shard's list, so nothing knew how many copies it should have.

| Option | Why not |
|---|---|
| The pod's `candidates` | Volumes differ, and most pods have 0 |
| The largest size that the set has had | A copy that is moved by adding first leaves the set short for ever |
| How many sets the server was in at its drain | Shards are created and deleted meanwhile |
| **The size before the first set, and who was dropped** | Built. It costs a byte for each shard, since the dropped lie where they lay before. A shard cannot be given another number of copies |

Knowing who was dropped lets `undrain --wait-in-sync` wait for its own server alone. It is a flag, since only the data path can end that wait, and the next drain's check holds without it.

## Restarts

| Option | Why not |
|---|---|
| A grace after every SIGTERM | A server that is stopped for good would keep its shards for that long |
| Leaders seal nothing while a server is missing | One slow server stops all epochs |
| A new process takes over the old one's sockets and run | It does not serve for a new protocol, or for storage daemons |
| A view for each server, in which it alone is alive | It needs no new rule, but a record for each server in each group |
| **A window in the roster, and a flag in the view** | Built |

In the window a leader counts the dead as doubtful, so they keep their shards. That alone is not enough: an ended tenure goes to the first eligible candidate, and to another if its own server is in doubt
because a neighbour has just exited. The planted bug `kRestartMovesShards` shows that. The window is in each group's log, so a process that starts with no map heeds it.

In the simulator, 240 restarts of 16 servers and their memories, over 1 ms to 3 s and with or without storage daemons, moved no shard, and left no group a second without an epoch.
1,500 of the usual storms with changes, and with checked drains and restarts beside them, broke no check.

`tools/time-restart build/bin` restarts all 96 daemons of a local pod of 48 servers and 250,000 shards at once, with disk durability. The two ways took turns, on 32 cores whose load was about 150.
The pod was seconds old, so a start had little to read. An epoch is 0.2 s.

| | Shards that moved | A watcher's longest wait for an epoch |
|---|---|---|
| Unannounced | 42,498, 57,114, 47,519 | 0.28, 0.32, 0.29 s |
| Announced | 0, 0, 0 | 0.26, 0.28, 0.30 s |
| Announced, and spread over 2 s | 0 | 0.25 s |

A first form of the tool polled `tenure status`, with a deadline of 0.1 s, and showed waits of 3 s. It also found [processes that took five seconds to stop](bugs/stop-deadlocks-in-the-allocator.md).

## Limits

- A server that dies during an announced restart keeps its shards until that ends, even if it has been restarted already.
- An addition of servers may move a group into a cell whose servers were drained before. It takes those last, but it may take them.
- The log does not say why a shard moved. `tenure history` goes by the times of the two servers' last drains, and says nothing of a return after a death.
