# One check of what a pod can spare

**Problem.** Each command that takes a server away had its own checks: three for history, two for copies, two for zones and two for the map's log. Tests of 0.4.0 found eleven cases in which one command allowed what another refused, and five of them lost data.

| Option | Verdict |
|---|---|
| Add each missing call | It mends the known cases, and leaves the next command to be forgotten |
| Make every removal and replacement a drain first | A removal of a whole cell is safe, since it moves the groups first, and would be refused as a drain |
| **Describe each change as a withdrawal, and hold all to one function** | Chosen. `check_spared` in `src/pod/map/sparing.h` |

A withdrawal says which servers go, whether others take their places first, and whether their disks are given up. The kinds differ only by those facts.

- **Copies** are counted by `find_last_copies`, from a shard's candidates, for the first look and for the group's last word alike.
- **Who counts** is `Roster::is_in_service`, and a [roll call](bugs/replace-counts-on-a-copy-that-died-before-the-command.md). New lists and added shards go by the first too.
- **Rivals.** Only a drain used to be judged again when another change had been decided meanwhile. Every withdrawal is now.
- **Zones.** A removal and a change of labels share `groups_newly_exposed`.

Since 0.6.0, history and votes are judged by [one proof](proof-before-a-disk-goes.md).

The owner of a drain is no part of this. It says who may end a drain, and not what the pod can spare.

**A wrong guess.** The roll call was first to be read from the membership view. But a calm cell does not read its board at all, so a request for a cell's status now makes it read.
