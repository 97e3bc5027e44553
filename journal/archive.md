# History that outgrows its disk

**The problem.** A server writes 1.4 to 123 GB of history a day, and promises to read it for ever. A 1 TB disk lasts two years, or eight days.

## Who knows of the archive

| Option | Why not, or why |
|---|---|
| Leaders write one copy to shared storage, and decide in the log that it is there | A fifth of the room. But every process needs the storage, and reading, scrubbing, refilling and backups each get a second path |
| Leave it to a tiering file system | No code. But a read that waits for the far tier holds up its connection, and with it the seals of every group that the process leads |
| **The host keeps the same region in two places** | Chosen. Whatever reads a log goes on reading a log |

## Which bytes are where

The first idea was one offset for each log, with all before it archived. But old bytes are written again: by the scrub, by a refill, and after a recovery.

| A write into archived history | Why not, or why |
|---|---|
| Fetches its chunk back first | Then a write waits for the archive, under a grant |
| Drops the archived chunk, and lets the scrub fill it | It gives up a copy, which may be the last |
| Goes to the sparse file, where anything but zero wins | A mend that writes a zero over rot never shows |
| **Takes its bytes out of a set of archived ranges** | Chosen. It is exact. The set is one range, except after a mend |

A move is then one more kind of change, made on the host's thread. So the witness and the journal order it among the writes and carry it through
crashes, with no second record to keep in step. A start still reads nothing that grows with history.

Three rules came from asking how the only good bytes could be lost:

- Only what is synced in the log's own file is copied. After a failed write-back the file yields old bytes, and only the journal has the new.
- A chunk with a hole is not copied. A new disk's half-filled log would replace its forebear's good file.
- A missing file is damage, and reads as zeros. A missing folder is an outage. Otherwise an unmounted archive is "history lost", which a backup leaves out.

## Not waiting

A connection applies its requests in order, so the host answers a cold read at once with `kNotYet`, and fetches it on another thread. Treating that as silence
would have made the first read of any old epoch fail, since all five memories are cold. So the process posts the read again at its next beat, and a cold read costs a beat.

We first thought that this was all. But a memory that lags by more than `archive_keep_mib` needs archived bytes to catch up, and waited for them for as long as their
hosts answered. With one more memory down, the group would stand still for want of an archive. A memory whose archive is away now counts as out of reach, which already had a rule.

## Compression

The logs of `steady` and `full-churn`, with 5,208 shards to a group as in the pod of 48 servers: 9 and 15 MB, from `tenure bench --dir`. One core of a busy Xeon VM.

| zstd level, block | `steady` | `full-churn` | MB/s |
|---|---|---|---|
| 3, 64 KiB | 1.48 | 1.49 | 106 to 212 |
| 1, 256 KiB | 1.41 | 1.39 | 234 to 392 |
| **3, 256 KiB** | 1.79 | 1.67 | 105 |
| 9, 256 KiB | 1.83 | 2.03 | 36 to 41 |
| 3, 4 MiB | 1.71 | 1.92 | 151 to 157 |

That is little: the log is varints already, and the bench's moves are random. The gain is in the cheaper storage. A block is what one read
must unpack, and what one flipped bit costs.

## Incremental backups

Logs only grow, so a backup goes on from where the last one's logs end. A recovery can take back the end of a log, which shows in its forks, and then only a full backup will do.
A chain is merged as it is read, so checking and restoring did not change.

## What is left

- A full disk cannot record a move, so it needs a little room before an archive helps.
- A recovery that takes back more than `archive_keep_mib` leaves the live end of the log among closed chunks, until it has grown past the old end.
- A host once took as long to exit as its mount hung. The test's three hosts shared the mount, and Linux makes the second to look up a name wait for the first,
  beyond even SIGKILL (`d_alloc_parallel`; two `cat`s show it). The test now gives each a mount, as machines have. Only a separate process for the archive would cure it.
- It has run on ext4, and under a mount that never answers. It has not run on NFS, or under systemd.

## What moves, and when

A log moves in chunks of 4 MiB, oldest first. The last `archive_keep_mib` (64) before its newest record stay, and so does all from
the last checkpoint on, which a new leader must read. That is about 100 bytes for each shard of the group.

A chunk's room is freed only after its file has been synced, read back, compared and given its name, and the host's own journal
has recorded that durably. A crash at any point leaves at least one good copy in force. The file system of `memory_dir` must be able to punch
holes, as ext4 and XFS can. The logs keep their length, so measure them with `du`.

The host copies one chunk after another, whether or not it is written to.

A refill, a spare's fill and the copy after a recovery are faster than that, so they wait whenever the disk is [short of room](../docs/memory-host.md#room). They then go at the
archive's pace, and the group's status says that the copy waits. Seals do not wait with them.

## When it is away

An archive that is unmounted, returns errors, or takes over a second for one read counts as failing. `tenure doctor` names the server,
and [an alert](../docs/runbook.md#tenurearchivefailing) fires. The host starts, votes and stops as ever, and new history stays on its disk. If that fills up, it clears by itself once the archive is back.

A wait for a mount that hangs can be beyond any signal. So child processes do all the waiting, and hold none of the host's locks or ports.
A host that stops may leave two of them behind, which end when the mount answers or after `umount -f`.

| Whose archive | What waits |
|---|---|
| Some of a group's memories' | A read of an old epoch, by up to 5 s for each, if it begins before they are known to be away |
| All of them, if they are only slow | A read of an archived epoch, up to its deadline, while no block takes over 5 s |
| All of them | Archived epochs are `UNAVAILABLE` for now. A backup that needs them fails, and a new memory is not whole |

Seals, failovers, proposals, and reads of the newest epoch never wait for an archive. A leader looks up past epochs in turn, so one
that is still on the disks may queue behind one that is archived. A memory's scrub pauses where it needs the archive.
A memory whose history is in an archive that is away votes, but does not count as whole. While that leaves too few whole, `tenure server replace` of a live memory is refused: bring the archive back first.

## When it has lost files

The host's journal says which bytes are archived. The host compares that with the names and sizes of the files at each start, when the archive comes back, when a read finds
something missing or damaged, and otherwise every 5 s, or less often if that would take over a hundredth of its time; those listings measure only each log's newest 64 again. The groups' leaders copy what it lacks from
other memories at once, and until then it is not whole.

If `memory_dir` is lost, the memory is refilled from the others, and replaces its old
files as it goes. An archive alone restores nothing: it is no backup.
