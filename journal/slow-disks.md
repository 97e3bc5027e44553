# A slow disk is not a lost write

**The problem.** With `durability = "disk"` and syncs of 0.5 s under three of a group's five memories, the group
settled nothing for 25 s, and `doctor` said to check the network. Every operation had a timeout: three failure
timeouts, or three times the slowest recent reply. That allowance decayed by a thirty-second at each beat, so it was gone
again long before the next slow reply. A timeout breaks the grant, and the new grant needs a sync too.

The simulator had not seen it because its syncs took 20 to 500 µs, and its stalled disks always mended.

| Option | Why not, or why |
|---|---|
| A longer timeout, or a slower decay | Any number is too short for some disk, and every lost request then costs that long |
| No timeout while the host answers beats | A request or a reply can be lost while beats pass. With one record in flight, the group could wait for ever |
| **The host says what it still has** | Chosen. A real card's transport acknowledges receipt in the same way |

When an operation is a pulse overdue, the process attaches again, which is free. The answer names the process's oldest
operation that waits for the disk. Operations under a grant from that one on are not given up. Plain reads keep their
timeout, since another memory can serve them.

## What else stood on time

`tests/sim/slow_disks_test.cc` runs syncs of 10, 100, 500 and 2,000 ms. All four of its cases failed at the last two.

- **A takeover ended after 4 s,** and began again from nothing. It now ends only if a memory in reach has been missed, so
  that another ballot could do better.
- **Calls were answered UNAVAILABLE after 1 s,** so no read of the newest epoch could ever succeed. A leader whose cell has a slow disk
  now says that the answer will follow, and the call waits for up to a minute, or until its caller's deadline.
- **A seal was always due,** so members never changed and no checkpoint was written. Every fourth turn now goes to those.
- **A disk that hangs** used to break its grant, and so got its memory replaced. Without the timeout it would have stayed
  for ever. A memory now counts as useful only while it answers its writes.

**A wrong guess.** We first spared only operations that carry a guard. A takeover also reads the host's info, without one,
in the same request. That read timed out and broke the grant, and a takeover at 2 s took ten ballots instead of one.

## What it costs

A record takes two syncs, the changes and then the label that counts them, and up to two more if it arrives during another's.
`slow-disk` delays each of them. Starting the journal again syncs every log in turn, so once in 4 to 8 MiB a memory stands still for about a dozen.

A change of the pod map still gives up after 4 s, so it needs a majority of the map's memories with syncs well under 0.5 s.

Real pods of 8 servers, with every disk slow and the leader killed, one run each on a busy machine. Each takeover needed one ballot.

| Sync | The furthest group was behind by | A read of the newest epoch took |
|---|---|---|
| 10 ms | up to 0.5 s | 0.06 s |
| 500 ms | 2.8 to 4.1 s, and 7.2 s across the takeover | 1.6 s |
| 2 s | 8 to 16 s, and 20 s across the takeover | 3.5 s |

## What a real disk added

On [16 machines](faults-on-machines.md) with disks capped at 10 operations a second, two processes took groups from each other for 30 s, five takeovers ran out of time,
and a pod fell 33.6 s behind. Memory hosts had gone silent, which a slow disk should never cause.

We guessed that the programs' pages had been dropped and were being read again, and nearly locked them in RAM. But there was not one major fault. Samples of `/proc/PID/stack`
showed the host's main thread in `touch_atime`, for up to 2 s in 40. A read of a log that has been written since notes its time of access, even with `relatime` and
`RWF_NOWAIT`, and that waits for the file system's journal. `slow-disk` delays only our own syncs, so it could not show this.

Logs are now opened with `O_NOATIME`. In the same run again no takeover ran out of time, and the pod was at most 18.5 s behind. We did not sample the stacks again.
