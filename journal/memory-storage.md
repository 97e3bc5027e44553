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
