# When every disk is full

**The problem.** History is never trimmed and is spread evenly, so a pod's disks fill together. Writes must then stop. But so did
everything else. A takeover writes a key and a record before it serves anything, so after a change of leader not even epoch 1
could be read. A backup waited for a confirmation under grants that the failed writes had ended. And a host could not save its last
acknowledged writes when it stopped, so a reboot onto a larger disk cost it its vote.

## Reading

| Option | Why not, or why |
|---|---|
| Refuse records early, and keep room for takeovers | Every takeover uses some up, and it is no help when something else fills the disk, or when it fails |
| Let any process read old epochs from the memories | A second path for reads, with its own routing and caches |
| **A ballot that full disks refuse goes on as a reader** | Chosen. It loads the log up to the record that its survey found, and the usual code answers from that |

A reader holds no permission, and ends when a memory comes or goes or a disk has room. It needs a survey that found a quorum,
so without a memory majority reads are still refused.

It leaves out the newest record, unless the memories [show that it won](bugs/full-disks-hide-decided-values.md). Seen on a majority, that may still be unsynced, or its leader may be answering "undecided". So the last epoch that
was reported can be unavailable until there is room. A backup [asks the memories for it](bugs/backup-on-full-disks-lacks-the-last-epoch.md). `kReadNewestRecord` is the planted bug.

## Stopping

| Option | Why not, or why |
|---|---|
| A ballast file, deleted when the disk is full | Whatever filled the disk takes that room too, and a limit on the size of files is not lifted by it |
| Room set aside at the end of the journal | No new file, but the journal's size would no longer say what it holds |
| **A reserve that is written only by a stop** | Chosen. A start reads it as the journal's continuation |

The witness can hold 64 MiB. That much for each of a thousand servers on one machine is too much, so the reserve grows with history,
and is at its full size from 512 MiB.

## The days that are left

Free space divided by the growth of the memory's own logs. The fall in free space would count other programs' files, and a
mean would count a refill, so it is the median of the last day's intervals of ten minutes.
