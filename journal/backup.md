# Backups, and a restore that decides nothing twice

The problem: a restored pod knows the past up to the backup, and nothing of what the original decided afterwards,
or is deciding now. Promise 3 forbids it a second value for any of those epochs. [docs/backup.md](../docs/recovery.md#backups)
says what was built. The options below were set aside by argument; only the last was built.

## Which epochs are safe

**Write off up to 68 ticks from now, as `tenure recover` does.** That was the first plan. But a recovery holds the
old members' permissions, so the old branch has stopped. A restore holds nothing. An original that is only cut off
reaches the restored pod's first epoch in 14 seconds, and so does a dead one if the restoring machine's clock is slow.

**Refuse while the original answers.** Silence proves nothing, and silence is when people restore.

**Put a restore count in the epoch's high bits.** It needs no clock, but clients compute epoch `e`'s tick as
genesis + `e` × 200 ms, in 64-bit nanoseconds. There are no high bits to spare.

**Move the genesis back a year.** The formula holds, the pod starts at once, and the assumption shrinks from "it has
stopped, and clocks agree within 0.6 s" to "it stops within a year". The higher epochs also fence the original's
primaries out of the data path, which no write-off could.

Restoring twice took three tries. A fixed year makes both restores the same, so each is counted beside the backup.
But a backup is usually fetched afresh from somewhere else, without the count. So the leap also grows with time, and a
later restore starts ahead of an earlier one. We first added the *backup's* age, which fails when the second restore is
from a newer backup. Adding the *pod's* age doubles its epochs at each restore, and six would use up a century. What is
added is the age of the first pod of the lineage. `Leap.*` has each case.

## Where the bytes come from

**Copying memories' files** needs a way into 48 machines, takes five copies, and makes just the old disks that must never
return. **A watch from epoch 1** needs no new call, but ends at the first lost epoch, and the restore would have to
build checkpoints and their index again. So leaders hand out their logs, which they can already read round gaps and
damage. Entries keep their sizes and positions, so the index holds; only their checksums are made anew, since those
name the pod.

A new id was worth that. With the old one, a disk of the original would pass every checksum of the restored pod.
Candidates are drawn from the id, so `pod.toml` names the first pod of the lineage.

## Measured

48 servers and 250,000 shards after 20 s of `full-churn`, on a busy 32-core Intel Xeon 2.6 GHz VM with Debian 12. One run each.

| | |
|---|---|
| The memories' files, and the backup | 1,494 MiB, and 274 MB |
| `tenure backup`, under the `steady` load | 4.9 s, or 56 MB/s |
| Worst settle in the 8 s around it, and in 8 s without | 40 ms, and 37 ms. No epoch missed |
| Checking the file; restoring it; `tenure up` until an epoch had settled | 0.2 s; 3.7 s; 0.8 s |

One piece of 256 KiB is in flight at a time, so that seals never queue behind a backup. At that pace a day of the `steady`
pod, 13 GB, would take four minutes, and a year of it a day. Logs only grow, so a backup could go on from the last one's ends.
That [came later](archive.md#incremental-backups).
