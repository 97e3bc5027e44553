# A disk goes only on proof that its data is elsewhere

**Problem.** Ten scripts on release 0.6.0 lost acknowledged writes through `ok-to-stop`, `drain`, `undrain --wait-in-sync`, `replace` and `remove`, one of them with no fault at all. They had two causes.

1. The pod took a live member of a set for a copy. A set says who had every write when it last changed. The member may since have started on a blank disk, or have no daemon.
2. Four places decided whether there were enough copies, each by a rule of its own: `find_last_copies`, `find_thin_sets`, the copy mover and the count of short sets. Each earlier bug had added a case to one of them.

## What counts as a copy

| Option | Verdict |
|---|---|
| Two live members, as a first review proposed | It mends one of the four new ways to lose writes. In the others the members are blank, or have no daemon |
| A member whose run began before the set last changed | A change that drops another member says nothing of this one. A takeover that changes no set is not in the log at all |
| Write every takeover into the log | A record, or a bit in each row of a checkpoint, for every shard of every failover. It needs a new format too |
| Ask the daemons when an operator asks | It needs a new event, so no daemon of 0.6.0 could answer. A status would have to ask every server |
| Only a tenure that began after the member's run | Exact, but every restart of a daemon would then renew the tenures of all shards that have a copy there |
| **The primary's process reports what it has seen, by the names of runs** | Chosen |

The process already sees each takeover and each request to add a member, and when it came. Each sign of life now names the daemon's run. So the process can tell which members were confirmed after their runs began, with no help from the daemon.
It reports that to the group's leader, in a form that stays true however late it arrives: see [the protocol](../docs/protocol.md#confirmed-copies). The leader keeps the reports in memory, and each process sends its own again when the group's ballot changes.

A primary may fill a copy before that copy's daemon has reached its own process, and a store of another design may keep a member that has restarted. Neither would ever be confirmed. So after 4 s the process asks its daemon to release such a shard to itself, which it already did for a replaced machine.

## How many must stay

`find_last_copies` is the one check, and `CopyCount` the one count. Each command only says what is to be kept, and [the manual](../docs/maintenance.md#how-many-copies-must-stay) has the numbers. A group runs the check when it decides, also at the last step of a removal.

- The first review asked for two other copies always. Then no dead server of a pod with two homes for each shard, or with `min_copies = 3`, could go without a flag, and operators would learn to give it always. So the number is never more than the shard's other homes.
- The log does not say which servers a set has dropped, and to record that would cost the views that excuse. So a shard whose set lacks a home concerns every server. One with a full set concerns only its members, as long as one of them counts.
- `--force` used to mean three things. The word that a disk is lost is now a flag of its own. It also passes over a silent group, since the machines of a lost cell must be replaced before their group can be recovered.

## What it costs

- A gain of a shard writes two more times into a row that it writes anyway. Nothing else is on a failover's path: reports wait until 448 ms after a death, and a process sends one every 20 ms at most.
- After any move of a shard, a check waits about 0.15 s for its new primary's report, and up to a second more in a pod of 48 groups.
- One shard that is stuck with a short set holds up the replacement of every server, until it serves or an operator says that the disk is lost.
- Without `keepalive`, a daemon on `Serve` that does not call within its `ttl_ms` no longer counts as a copy.

## What is left

- A run's beginning and a primary's request are compared by the pod's time on two machines. A member that restarts less than their difference after a request passes for confirmed, until its primary finds the restart.
- So does a member that restarts between the end of its fill and the primary's request, if the primary's daemon is paused just there. The replica library finds that within two seconds of waking.
- A daemon on `Watch` reports no takeover and need not stay connected, so its sets are believed. So are all sets of a pod without `keepalive` in which no daemon runs and every process has lost its folder.
