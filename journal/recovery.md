# What a recovery keeps, case by case

[The protocol](../docs/protocol.md#when-too-much-is-lost) has the argument for a fork. This entry has the rules for the rarer cases, as they stand in 0.4.0. Most came from a loss that a test or a review found, and [those bugs](bugs/README.md) have the options and the wrong guesses.

## A memory that skips an entry

If no memory in reach has a sound copy of an entry in its log, which takes faults in more than
a minority, a memory that needs it skips to the last checkpoint, so that the group can go on. Those epochs read as
UNAVAILABLE until a copy comes back, and `tenure status` says that history is lost. Before that memory's buffers are written
over, its own record is saved if it won: if the newest record names it, or its ballot is known to have got further, or a damaged copy in any log still begins with its checksum, or with six of those eight bytes.
While a member lags, each record passes on how far the earlier ballots got, so that this is still known after changes of leader.

A takeover that fails to [load the log](../docs/protocol.md#taking-over) is not repeated blindly. The pre-votes that follow read the log too, and take no
permission until it is all there. The one entry that the adopted record names may come from a lagging memory's buffer.
If writing the record again needs a memory that lacks an entry which nobody gives, the process waits for that entry, through however many ballots. After four seconds or so it tries without
the holders of the newest record, and only then lets the memory [skip](../docs/protocol.md#deciding).

## A fork that is interrupted

An empty record follows a fork at once, and from then on a majority of the new members will do. If a memory dies before that, another recovery can replace the fork. If its disk hangs or fills, status names it.
After 16 s, or longer where the timeout is over 200 ms, the process that forked makes that second fork unasked, with the memory among the silent, if the silent are still no majority and the first fork is the newest record and is kept whole. If that process has died too, stop the host and recover again. No other recovery replaces a fork that lacks only such a disk.
So a confirmation that was not answered, or was interrupted, may yet take effect.

The fork's checkpoint records what was written off, so until those epochs have passed, whoever leads gives the same answer to a confirmation that is repeated.

## Clocks

Only the clock can say how far the lost records went. A recovery is refused while the pod's time is more than three
ticks behind an epoch that some memory has seen settled (68, in a group that was recovered before), and it counts its
68 ticks from the latest of the pod's time, the last seal that it knows, and the clock of every memory that
answers. A seal that leapt with the clocks counts even if it is the newest record, and may have lost. So a single clock that is behind does no harm. One that is over a minute ahead bars the recovery until it is set right.
Epochs that were written off bring no later ones within a proposal's reach, so the same count holds for a second loss.

If most clocks *were* ahead, the log is beyond every clock. The process that is asked finds the newest epoch that any other group shows, whether that is led or refuses, and the recovery
is refused if that or the log is ahead, until the operator gives `--after-epoch`: the highest that any client has seen. It then counts from the
highest of them all, and the group resumes after 128 epochs' time, [at half pace](clocks.md#when-the-log-is-ahead).

## Reading the logs

A sound entry in any log is decided, whatever the buffers say. So a recovery reads the log of every memory that answers **backwards from its end**, to the last sound
checkpoint that any of them has, and then forwards for as long as any log or a record that has won goes on. Holes before that checkpoint cost only the rest of their own segments, but for the values that the sound entries there name,
and journals that are old or lost cost nothing: a checkpoint is known by its index, which ends with its own position, and a branch by its changes of members, which name the forks.
In a recovered log one of those follows each checkpoint. What a log holds beyond its memory's own record is searched for them, even if another log is longer: that may be a dead branch. So a log whose journal is lost, old or damaged is read in full.
A hole that has taken only a checkpoint is filled from the entries before it. Sound entries after any other hole in the last segment stay in the log, and the new branch starts after them, with the primaries, sets and refusals that they lead to.
Only the values that a seal among them names are proved. One that was proposed at once may have lost to another in the hole, and what a view did depends on what the hole held.
Their epochs count as written off, since a change does not say what stayed the same. But the values that they name can be read, and so can all if a copy of the missing entry comes back.
That holds beyond any hole in a segment whose checkpoints can be read. Refills and backups copy those entries too.
Release 0.2.0 named its forks in no log. Such a fork's ballot is found by trying every one of the ten seconds in which its checkpoint shows that it was made.

A memory that answers but fails a read beyond that end may hold more, and bars the recovery. If it stays so, `--without-unreadable` gives up just the parts that fail.
So does a host that hangs, unless it is only a spare: the newest record does not name it, and its own buffers, which are read over the heartbeats' connection, show nothing newer.

**A cell that the group has left** still holds the log up to the move. The pod map says when each group last moved. If it ever has, a recovery first asks all other memories, through relays, and reads those that hold the group too. Their branch is taken only if
its newest record outranks the cell's. Unless the cell has the newest record, in a log from after that move, a cell in which a majority of `replicas` is silent or removed bars the recovery, as an unreadable memory does.
A leader asks likewise if most members lack history, or some is lost, and the members copy what it finds. Nothing counts as lost until a former memory that may have it has been silent for `replace_after_ms`.

The preview is the same reading, without any permission. It has a name: the newest record, the incarnation of each memory that answered, the branch that is kept, how much of it, and which earlier epochs no disk gives.
For those it reads at least the last 4 MiB before the checkpoint that is kept. Further back it believes what a memory's record claims and its host says is not gone, and reads only 4 MiB at each end of what nobody claims.
So the middle of a long gap is shown as lost though some of it may yet be found. **Every epoch that it has not read is shown as possibly lost too** (`also_lost`).
After the fork each member copies all the history again, at full speed. Its records say how far that has come, so a new leader goes on with it. Until a majority has finished, [no server is removed or replaced](../docs/pod-map.md#how-a-change-is-carried-out).
What only an archive that is away may have is shown as lost too, and its memory is named. That bars nothing, since those epochs come back with the archive.
**A confirmation repeats that name,** and is refused if the loss is another or less would be kept. The process that forks checks that again once it has the permissions.
A confirmation without a name is bound to what there is: it is refused once it is two seconds old by the memories' clocks (or ten timeouts, if that is longer),
if the log has gone on since it was given, and if it would keep less than the last
preview that the process gave of this loss, or else that the server which is asked passed on. A server that has just woken dates it from when it froze. A reading that outlasts the call goes on, and answers the next.
