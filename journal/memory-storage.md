# Where a memory keeps its bytes

## The problem

A commit may take 5 µs in all, of which the fabric takes 2, and it brings a host two writes: one record for
the log and the next for a buffer. Yet an acknowledged write must survive SIGKILL, a stalled disk must stall
no acknowledgement, a full disk must raise no signal, and a start must tell its own files from old or damaged
ones without reading the history.

All figures are from a 32-core Intel Xeon 2.6 GHz VM with Debian 12 and ext4, busy with other work. Each cell
has two runs of `build/benchmarks/disk_speed`. The alternatives are in it at commit a3efac3.

## What a write touches before it is acknowledged

Two writes, in µs. The first two rows are the bare writes, with the file synced every 50 ms to stand for
writeback. The last is the whole host: permission checks, checksums and the reply.

| 128 bytes each, every 10 µs | Median | p99 | Worst |
|---|---|---|---|
| `pwrite` to the files | 0.91, 0.90 | 6.7, 4.7 | 614, 8,025 |
| The files mapped | 0.03, 0.03 | 1.6, 0.45 | 24,162, 20,147 |
| **A mapped queue in RAM, and a thread that saves it** | 0.63, 0.28 | 4.2, 1.5 | 387, 1,177 |

| 25 KB each, every millisecond (50 MB/s) | Median | p99 | Worst |
|---|---|---|---|
| `pwrite` to the files | 14, 14 | 39, 58 | 903, 962 |
| The files mapped | 3.3, 3.5 | 263, 234 | 23,332, 25,113 |
| **A mapped queue in RAM, and a thread that saves it** | 30, 41 | 136, 283 | 687, 1,814 |

Mapped files are fastest until writeback begins. Then one store to a page waits 20 to 25 ms, a third of the
failure timeout, with every heartbeat behind it. They also turn a full disk into SIGBUS.

`pwrite` was better than we had guessed, and wins on large writes, where we pay for a checksum, a second copy
and waking the thread. But its two bare calls cost more than our whole small commit, the kernel may block it
for as long as the disk lags, and it would still need a witness that is exact at every instant of SIGKILL.

That settled it. If the witness holds the unsaved changes themselves, "do the files match the witness?"
becomes "does the journal end where the witness's changes begin?", which is a comparison of two counts. There
is no digest to keep in step with a half-finished write, and a full disk loses nothing.

## How much RAM the witness takes

A fixed ring has to be small, for 1,000 hosts on a machine, and large, to ride out a stall: 1 MiB is 20 ms at
50 MB/s. So it has two sparse halves of 32 MiB, and starts again at the front of the other half after 64 KiB,
if that half is saved. Four hosts sampled in each of four runs of 48 servers, `steady` and `full-churn` in
both durabilities, had 196 to 292 KiB of witness and 7 to 11 MB resident in all.

## How many syncs

One batch of 50 KB for five groups, in ms, at the median:

| | One host | 48 at the same instant |
|---|---|---|
| Sync five logs and a file of buffers | 3.8, 3.0 | 17, 21 |
| One journal, one sync | 1.1, 1.2 | 5.2, 3.5 |
| **One journal: sync the changes, then the label** | 1.3, 1.2 | 2.4, 5.8 |

So log writes go into the journal too, and are written twice. With a single sync, a flipped byte in the last
acknowledged batch looks just like a batch that the power cut tore, and the memory would claim to hold a write
that it has lost. We expected the second sync to double the time and had planned checksums on every sector to
avoid it. Its cost is lost in the noise: it rewrites one sector and changes no metadata.

## Starting

With 30,000 small changes in the journal, a start took 16 and 15 ms on 1 MB of history, and 17 and 24 ms on
2 GB (medians of 10). Every start rewrites the journal from a snapshot, as the scribe does after any failure.
So recovery is the ordinary path, run every few megabytes.

## `memory` against `disk` durability

`build/bin/tenure bench scenarios/steady.toml --seconds 15 --set pod.durability=disk`, with all 48 hosts on one
disk. Medians of two runs each. The machine was overloaded (load average over 50), so the tails, and a third
pair of runs in which no epoch settled on time in either durability, say nothing about this choice.

| | Commit, ms | Settle, ms |
|---|---|---|
| `memory` | 0.9, 1.2 | 3.4, 7.3 |
| `disk` | 7.0, 6.0 | 12.0, 12.0 |

`disk` adds 5 to 9 ms to an epoch, and buys resuming by itself after a power cut of everything.

## What the tests can and cannot see

The power-cut tests run a host on ext4 in a loop device, kill it, and copy the device without its page cache.
We then removed twelve guards one at a time, and a test failed for eight of them. The other four were
syncs: ext4 syncs more than it is asked to, and a copy cannot cut the power inside a sync.
`tests/disk/syncs_test.cc` now watches those calls themselves.

The SIGKILL test first failed about one run in seven, and the store was right. In all nine failures that we
traced, one host had made a write without acknowledging it, the next was killed before it got that far, and
the test had forgotten that the write might be there. It now remembers the furthest write that any host began,
and passed 60 runs of 60 kills each.

## Disks that fail, case by case

[The manual](../docs/memory-host.md#a-full-or-failing-disk) has the rules. These are the details, as they stand in 0.4.0.

A host keeps 32 former incarnations. It forgets the oldest that none of its buffers mentions, so no number of boots costs it a vote.

A read of [archived history](../docs/recovery.md#archiving-old-history) never waits. It is `kNotYet` while the host fetches it, and the process asks again at its next beat;
or `kUnreachable`, and it asks another memory. Neither breaks the connection. A card could not do this: its host's CPU would have to serve such reads.

A read of a log that the disk fails is `kUnreadable`. That breaks no connection, and does not mark the disk as failing.
What is not in the page cache is read by another thread. Once that has taken 100 ms such reads are `kNotYet`, and after 2 s `kUnreadable`, until the disk answers.

**Losses.** A read of a space's `kLosses` yields the next stretch of its log that the host [knows to be gone](archive.md#when-it-has-lost-files), or to have been cut off its file, which it looks for each second and before each write. A number in the host's info
changes whenever the answer may have, and a leader counts the memory as whole only once it has asked again.

### Files that another program deletes or replaces

| What | A running host notices | And then |
|---|---|---|
| The journal | Before a sync counts, and within 250 ms | It writes the journal anew from RAM, and logs `disk_failing` and `disk_mended` |
| The folder | Likewise | Its disk counts as failing until the folder is back, or the host is restarted |
| A log | Within a second | The log is a [loss](../docs/memory-host.md#rules), which leaders mend. A label that is only damaged is written again |
| The witness, as logind deletes an ordinary user's at a logout | Within 100 ms of serving | It makes a new one. If it cannot, its disk counts as failing |

### A full or failing disk

Changes get `kDiskFailed`, `disk_failing` is set, and reads go on. What was acknowledged stays in the witness.
The flusher tries again every 250 ms, and writes again all that a failed sync may have dropped. It has that in RAM, so it reads nothing. If the
witness's own storage is full, writes get `kDiskFailed` but `disk_failing` is not set.

A stop on a full disk is clean all the same. With `"disk"` all that was acknowledged is synced already. With `"memory"` the host
keeps a **reserve**, a file of an eighth of its history, from 256 KiB to 64 MiB, and puts there what the journal has no room for. If
that is too small, the host says so and exits with an error. A file system that copies on write may not keep the room.
Until its logs have been synced again, a host serves them with the journal's changes laid over them.

Linux tells of a failed write-back once, and goes on showing the pages. So a stop that meets an error writes the logs' ends and the journal anew. It falls back on the
reserve only if no sync of that journal has failed, and a read past the cache finds it whole.

### Room

A host's info says that it is **short of room** when less is free than waits for its archive, or less than an eighth of the room that its logs can have, up to 256 MiB.
A leader asks before each MiB of old history that it copies, and waits unless all that is left is under an eighth of what is free.
It prefers a spare that has a working archive, or room for the whole log, and gives up one whose copy waits with no archive to make room.

A full disk goes on moving chunks to its archive. The moves are saved ahead of the writes that wait for room, and the new journal
gets the room of **`ballast`**, an empty file of some 10 MiB that a memory with an archive keeps for this.

### Reads that fail

A read that fails says nothing of the bytes. Only a sector that has failed for 10 s, on a disk that is seen to work meanwhile, counts as damaged.

| Where | At first | If only sectors stay bad | If the disk stays away |
|---|---|---|---|
| The journal, the reserve or a label, at a start | The host waits | `kDamaged`. The old file stays as `journal.unreadable-TIME` | It exits, and has touched nothing |
| A log | `kUnreadable`, which the scrub mends as a gap. The memory is not whole until a read succeeds | Zeros | `kUnreadable` |
| A page of which a write covers only part | The disk is failing | The page is written whole, with zeros, for the scrub to mend | The disk is failing |
| The archive | `kUnreachable` | Zeros, and a loss | `kUnreachable` |

A disk is seen to work if it gives half of a sample of the file's pages, past the cache. Except for a read of a log, it must also keep a file named `probe`.
At a start that goes for every file of more than a page, and a page is tried 16 times. In an archive any file will do.
