# The folders of `init` began the pod a second time

`tenure init` and `restore --out` left formatted memories with the operator, valid for ever. A separate review repeated the documented copy, as a playbook would.
Over running servers, or on one reinstalled cell, an instance then went from (3, 77) to (0, 0), and `doctor` said that all was well. A formatted memory was the
heir of a first member, and all heirs together are a quorum.

## What has to hold

When every machine has been reinstalled, no machine can tell the second start from the first. So something outside them must change at the first start, and
only the operator's folder is there. The rule is per server and needs no quorum: **at most one copy of a formatted memory is ever served.**

1. The formatted memory lies in `memory/first`. No host serves it from there, so a copy over a memory in use overwrites nothing.
2. A host that has only that folder draws a ticket, and waits. The ticket dies with that run of the host.
3. The command notes one ticket for the server in `unbegun`, syncs that, and only then sends it. It never notes a second.
4. The host moves the files up, and gives them a witness. So a new pod begins on a majority, where it used to need all of a group's memories.

## Options

| Option | Why not |
|---|---|
| Folders that expire | A playbook that is run again within the time decides twice |
| One secret, deleted once it is used | Deleted first, a command that is interrupted leaves a pod that cannot begin. Deleted last, it can be used twice. Late servers need it again |
| A ticket that is kept on disk or in `ram_dir` | An image of the machine, or a wiped disk without a reboot, shows the same ticket twice |
| The host serves as a stranger while it waits | Leaders would write to it before it begins, and it would change its incarnation while it runs. Waiting forbids both |
| A vouch as the beginning | It puts the rule into every takeover, and still needs the operator's file |
| Only `tenure begin` takes the step | Safety lies in the file, whichever command uses it. So every command with that `--dir` takes it, and the first start of 0.3.0's documents still works |

## Cost, and what remains

- A command that is killed between noting a ticket and sending it, if the host also restarts before the next command, leaves that server unable to begin. It is then refilled like any blank one.
- A reinstalled machine that is given its first folder again waits until that is deleted. Before, it was refilled by itself, at the risk above.
- While a server has yet to begin, each command with that `--dir` asks it once, which takes 2 s if its address is silent.
- A copy of the operator's folder from before the first start deletes its own `unbegun` as soon as any server that has begun answers it. If it is put back, and every server that answers has also been
  reinstalled, nothing anywhere differs from a first start, and the pod begins again.
- An older release's folder has its journal in the memory's own place. One that no host has ever started counts as an old copy, so such a pod must be formatted anew.

The simulator has no operator's folder and formats in place, so the tests are on real daemons: `tests/server/test_beginning.py` and `tests/disk/first_folder_test.cc`.

## Separate review

A first start with three commands at once, hosts that were killed as they started, and one late server ended in a sound pod. But the pod could begin twice with no old copy of `unbegun`.
A server that had started blank stayed in that file for ever. If two of three did, a recovery followed. After a reinstall their first folders then began, as a majority, and a decided epoch read as undecided.

Such a server now leaves the file. So a host says that it has started only once its files have opened, or one that fails beside another pod's files would lose its beginning.

A server that no command with that `--dir` saw still stayed in the file. The deployment guide had the file deleted before a recovery, but the runbook's steps did not.
Two of three servers ran only their memory hosts, blank. After `recover --dir`, a reinstall and `begin`, a decided epoch again read as undecided (`test_servers_that_no_command_has_seen_never_begin_after_a_recovery`).

A group runs only once a majority has begun, or after a recovery. In the first case those that stay in the file are a minority. So it is the recovery that must end the file, and `tenure recover --dir` now deletes it just before it confirms.
A server of another cell that had yet to begin is then refilled like any blank one.

| Option | Why not |
|---|---|
| A late server begins only while one that has begun answers | That one may be the recovery's survivor |
| Refuse a recovery without `--dir` | It would bar whoever has only a context and a token, in a disaster, though nearly every pod has long had no such file |

A recovery without that `--dir` cannot reach the file, and no reinstalled machine knows of it. So that stays a step for the operator, now in the runbook too.
