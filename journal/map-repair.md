# Repairing the pod map's log

## The problem

Three servers of 16 died for good, one at a time, and every group mended itself in between. The map's log did not. Only a leader replaces a
memory, and nobody leads that log between changes. Each cell's speaker looked at the keepers in its own cell, but passed over one that was silent. No status
or metric showed the log at all. After the third death no change could be decided, not even the removal of the dead.

## Options

We weighed these by argument, and built only the last.

| Option | Against it |
|---|---|
| A standing leader | It probes eight relays at every pulse for ever, and every change made through another process must depose it |
| Lead the log every few seconds | Permission changes and disk writes on an idle pod, and duels with operators |
| Keep a watch in each cell, and add silence to it | A keeper whose whole cell is dead has no watcher, and no one process could say how the log is |
| **The steward surveys all the keepers** | Its reads go through relays, so each survey begins with a few probes |

A survey is what a group does before a takeover. It takes no permission, and says who the members are, who votes and whether there is a quorum.
So one mechanism gives both the repair and the status. On an idle pod it makes the same 24 reads of the log a second as the watches that it replaced, plus the probes.

Replacing members was not enough. The map names 8 keepers, so 3 deaths use up the spares, and 3 more stop the log, in a pod that may have hundreds of
working memories. A lost keeper that is no member is therefore swapped for a working one, by a new map. The simulator kills 9 members of a 32-server pod in turn, and the pod can still be changed.

A new steward waits a second before its first survey, since it is made by a failover, which has better things to do. Trouble counts only when two surveys in a row show some. Otherwise the steward would depose an operator whose change it had caught half written.

The status asks the steward, and does not survey for itself. That would make every status wait for a dead keeper to time out. The price is a report that is about a second old.

## A process that starts alone

A pod grew from 8 servers to 16, and all groups moved to the new ones. An old server started alone while the old memories were down. Nothing that it could
reach named the new servers, so it now keeps each map in its own folder. The file is only a hint: any decided map is safe to start from. A thread of its own writes it, and a map that a restart of the log has
forgotten is deleted, or the process would stop for it at every start.

Looking for siblings found a second hole. A process read the notices of its own cell and of the cells that it rescued, and it rescues only cells that have groups.
One whose map dated from just after the servers were added knew them all, and never looked there. The steward now attaches to such a cell once a second while it is dead. It does not stay, since
a cell that is only cut off has one free place.

What is left cannot be mended: an empty folder, and every memory that the first files name down.

## Would the simulator have found them?

Not as it was: its lone survivor always had every memory up. A run with changes now ends with one more trial. Every memory that holds no group dies, and one process starts
with a map of any age that names a memory that is up. The judge knows only promise 4. We took each fix out in turn:

| Planted bug | Found by | As |
|---|---|---|
| `kMapKeepsItsDead` | Seed 9 of `--kind lasting` | The pod can no longer be changed |
| `kSkipEmptyCells` | Seed 1554 of `--changes` | A group has no leader |
| `kIgnoreKeptMap` | Seed 2418 of `--changes` | A group has no leader |

With the fixes in, 10,000 seeds of `--changes` passed. The last two searches took minutes of CPU, so `make test` has scripts set their scenes, for the same judge.

## What the reconciler does in 0.4.0

| It finds | It does |
|---|---|
| A member that has lost its vote or lags, or a map that its proposer told nobody of | Leads the log with nothing to decide, which mends that |
| A member that has been silent, or had a failing disk, for `replace_after_ms` | Leads the log, which gives its place to a spare, as in a group |
| A spare that has been silent, or had a failing disk, for as long | Decides a map with a working memory in its place. So the map's version can rise with no operator |
| A zone or cell with two map replicas more than another, as after servers were added | Decides a map with a server of that other in the place of a spare |
| A zone or cell with two members more than that of a spare | Leads the log, which gives a member's place to that spare |
| A group that one zone or rack could stop, and [a cell where none could](../docs/deploy.md#where-groups-lie) | Decides a map that moves it |
| Nothing wrong, and no new ballot for `replace_after_ms` (16 s at least) | Leads the log with nothing to decide, since a disk that hangs shows only to whoever writes to it |

A change is given four seconds, and 16 syncs more if the disks that its majority needs are slow. The caller's `--timeout` must allow for that.

Each record holds a whole map, so a new member is filled only from the last checkpoint, and the log is led for as long as that gets on. A process that has seen a map replica absent
goes on looking when it is no longer the reconciler, so the wait outlasts a change of leader. After a power cut the process of each map replica looks too, until no heir is left.
Each counts the [heirs' wait](../docs/protocol.md#after-a-power-cut) by what it has seen itself, and has the log led once that is over.

If for four seconds no reconciler has lasted for three, the first 8 live processes **stand in**: they do all of this but the spreading, and tell the reconciler what they see (`src/pod/map/stand_in.h`).

A member whose memory has restarted since the last look counts as having no vote, and `doctor` waits for a new reconciler's first look.
What it saw is in `tenure status`, `tenure doctor` and its `tenure_map_log_*` metrics, and [two alerts](../docs/runbook.md#tenurepodmapunavailable) watch those.
A log without a quorum still yields the maps that it has decided.
