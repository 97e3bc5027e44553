# The pod map

The problem: members, cells and shards must change under load, on any process's say, with no epoch missed, and
a process that starts alone must still find every group. [docs/pod-map.md](../docs/pod-map.md) says what was
built. Only one version of each choice below was built; the others were set aside by argument, not measured.

## Choices

**The map bears on no decision's safety.** A group's members are in its own log, so the map only says where to
look. That let processes adopt it whenever they hear of it, with no barrier, and it is why epochs never wait.

**A moving group reaches its new cell through relays.** The first plan was for its leader to take the free
place on the new cell's memories, as a rescuer does. But growing from 48 to 56 sends groups from six cells to
one, and there is one free place: the moves would have had to take turns, and each would have shut out a
rescuer. The map's relays need no place, so all groups move at once. The price seemed to be that a cut of messages between the two cells stops the group, and that the cure was to
carry errands by mail. It was simpler: a cell that is cut off gets a visitor, which has a place on its memories, and so is a
relay. A test that cuts at each step of a move then found a second cause. Errands that were lost in the cut were waited for
for a whole second, although another way had opened meanwhile.

**A proposer leaves a dead cell to its rescuer.** We expected proposers to attach wherever no neighbour lived.
That would take the one place that the cell's rescuer needs, and so make epochs wait for the map. The rescuer is
a neighbour like any other, so a proposer attaches only in a cell that has no groups.

**Notices.** A lone process could read the map's log, but then a group that has moved would need a majority of
the map's memories as well as of its own, which is more than promise 4 allows. A copy on every memory costs one
read of 48 bytes when a process attaches.

**No standing leader.** A pod at rest sent nothing for the map, and [now](stalls.md#with-changes-of-the-pod) only looks at it (`PodMap.CostsOneLookASecondAtEachOfItsMemoriesWhileNothingChanges`). We
had not seen what else a leader does: it refills memories, and it is the one who knows that a record was
decided. Both had to be given to someone, as the table below shows.

**Candidates are in the map, not in each group's log.** In the log they would scale without limit. But then only
a leader could refuse a proposal, and one that was sent to two leaders could be refused by the second after
winning under the first; "refused" must mean that it never wins. In the map, the process that takes the call
refuses before it sends anything. The price is a limit of 262,144 shards with candidates set by hand.

**Replacing keeps the id.** Candidates name ids, so a new id would have left every shard of the old server a
candidate short. Quorums count incarnations, so a blank memory under an old id is already safe.

## What the simulator found

The first 2,000 seeds of `tenure sim --changes` had 13 failures. None was a wrong answer to a client.

| What happened | Cure |
|---|---|
| A map was decided, and all who knew of it died. It lay in the log until the next change | A speaker looks at the map's memories when it starts, and failed attempts are repeated |
| Only speakers wrote notices, so a map known only to a new server never reached the old ones | Any process writes them if the speaker has not |
| A leaving server ranked with the drained, stayed speaker, and so nobody was steward | Standings rank in order |
| Restarts of the map's log added 1,000 to the version, and two of them chose the same | The version is the age of the pod in milliseconds, as the ballot is |
| The end of the map's log was damaged on every memory, and no restart was allowed | It is, as for a group |

After that, seeds 1 to 11,000 had 3 failures ([since traced](stalls.md#with-changes-of-the-pod), in other seeds). In 8603 and 9872 the last map of a removal was known
to one process, which died; the simulator had already destroyed the removed machines; and faults then cost the
map's log its majority. The rest wait for those machines before they allow a restart. (`tenure server remove`
returns only when every leader has that map.) Seed 9168 decides no change: a confirmed recovery was held up until
the lost memories were back, and the checker calls it needless.

On real processes a removal was refused because a status, taken in an unlucky moment, showed a group with no
leader. It is now asked for again for up to a second.

## Measured

48 servers and 250,000 shards under the `steady` load, on a 32-core Intel Xeon 2.6 GHz VM with Debian 12. The
machine was busy, so these ran at real-time priority. One run each, on a pod a few seconds old: a move takes
longer with more history to copy.

| `chrt -r 1 tools/measure-changes …` (last in d925a2c) | Took | Groups moved | Violations | Missed epochs | Worst settle |
|---|---|---|---|---|---|
| `grow 10`: add 8 servers | 0.59 s | 6 | 0 | 0 | 15 ms |
| and remove them | 0.69 s | the same 6 | 0 | 0 | 15 ms |
| `roll 50`: drain, wipe, refill and undrain each of the 48 | 42 s | 0 | 0 | 0 | 36 ms |

Shards are changed by the bench itself, from a scenario's `[reshard]`. A checker that found out about a change by asking the
pod would hear of it after the watch did, and would have to excuse whatever came in between. One that makes the change knows
that nothing may show before it asks.

## Refusals and waits in 0.4.0

**These changes are refused,** with the reason:

- A removal that would leave some group without a cell that has enough working memories, or some shard without a candidate.
- A removal whose groups could only go to cells that await blank machines, if with those of their own cell these are a majority of `replicas`. Nor do newcomers get such groups.
- A removal while any group has no working majority, or that of a server whose memory works while groups are still moving.
- A removal that would make a group [turn back](../docs/pod-map.md#how-a-change-is-carried-out) to a cell with too few working memories. `tenure server replace` lets it go on instead.
- The replacement of a running memory, if without it some group, or the map's own log, would lack a majority that has all of its history.
  Memories whose blank machines are still awaited count as gone, and only a minority of `replicas` may be so in a cell, or among the map replicas, which gain none of them. That goes for a server that is down too, since it may return. To replace a dead one, first call off the failed replacements of those that still run.
- A removal or a replacement that would take a shard's [last copy in sync](../docs/shards.md#the-last-copy), or while some group cannot say whether it would. `replace --force` overrules that.
- More shards, if the candidates that are drawn for one are all leaving or removed. Name others in the same command.
- A newcomer, while some shard's set or list still has a server that a restart of the map has forgotten.

A removal and a move wait for these things:

- **Removing.** The servers are *leaving*: drained, and replaced in every log by others of their cell. If too
  few stay in a cell, its groups move, to the cells that spread them best. When no log has them, each group is asked to [retire them](../docs/shards.md#the-last-copy). If all do, they are *removed*. That step waits until a process that stays is running, since a removed process stops.
  After a recovery, **no server is removed or replaced until most members of the group have read and copied all its history,** which may lie in [a cell that they have left](../docs/protocol.md#what-a-recovery-keeps).
  Such a change is refused, and a removal that had begun waits. If a server's disk is gone for good, stop its memory host and add `--force`. Servers that are leaving may have history that the members lack.
  If they fall silent, those that were up when they were told to leave stay until they have answered, and `tenure doctor` says so. So do those of a cell that the group has left, if their disks fail to read what it lacks.
  The removal of a server that is down is refused while a group lacks history that it may have. Start it, or give that up with `--force`, which takes `replace_after_ms`. All this holds for the group's own cell too.
- **A death during a move.** A member that dies is replaced first, from the old cell if the new one has no spare. If the new cell has too few working memories, the move waits, and `tenure doctor`
  names the server. Bring it back, replace it, or remove it. After a removal the groups **turn back**: they gather in their old cell, and then stay there or go to one that has room.

The libraries name the map that a call was made on, in `made_on_map`, and try again if the only try was overtaken. A call that names none counts from its arrival, and the server pings the caller on the
call's connection to see that it still waits. A proxy that ends HTTP/2 answers that ping itself, so a call through one should name its map. Subjects share 128 stamps, so of two changes at once, one may have to be repeated.
