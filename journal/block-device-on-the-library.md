# The block device on the replica library

**The problem.** [The block device](block-device.md) had a protocol of its own: 1,500 lines that were never simulated, with a thread for each volume and each connection, and with homes that were fixed in its configuration.
[The library](replica.md) keeps the same rules. The move had to keep the files of earlier releases, [the writer numbers](writer-numbers.md), and what the fault tests demand.

## The choices

| Question | Chosen | Lost, and why |
|---|---|---|
| Who checks a write's writer | Every copy, as it applies the write. A refused write is a write that changes only the stamp | The primary, before it submits. It would need the writer as of the writes that are still open, and again after each takeover, which the library hides from its user |
| Where the stamp's fourth number goes | After the writer in the label, where old files have zeros. Old stamps then compare as they did | A new label. It would need a conversion, and a crash in the middle of one |
| When a write syncs its label first | The primary marks the writes that follow an opening, and a copy also does so after any new token or version | Always: two syncs for each write. Only the mark: a read may pass a write that waits for a second copy, which has no mark then |
| How a copy that missed a few writes is filled | From both ends' last 128 writes, kept in RAM | From end to end, which stops writes for as long as a volume takes to read if the set is down to one. Or from a list on the disk, which a torn write makes false |
| A file that is ahead of the volume | It is kept under another name, and the home is filled anew | Never filling it until an operator moves it, as before. The library has no way to refuse a fill, and the volume stayed short meanwhile |
| How far a file may rightly be ahead | Each write records how many earlier ones were unanswered | One write, as before. Repeats of a write now count too, so a deposed primary's file would often be set aside |
| Threads | One for the network and the library, and 16 for the disk | io_uring. A file that hangs is easier to reason about on a thread |
| How a gateway hears of a new primary | A try that has waited 5 ms gets an alarm, which the table's news rings | Looking at the table every millisecond, as before. With 2,000 volumes that is two million looks a second, just while the table is being changed |

**A connection's requests still wait for each other.** With its parallel model, nbdkit fails requests that it has read just before a client's orderly disconnection, and no plugin can prevent that. A gateway with an NBD server of its own could
send a connection's open writes as one, under one sequence number. That would change how every user starts a gateway, so it is not built.

**A cut-off daemon without a process can still outwait two stalled ones.** It now gives them a turn first. But to answer a read it must make itself the set, and then the others cannot rejoin without it.
The alternatives are to stop reads on the last copy while no home has a process, or a rule by which a copy rejoins unfilled, which the model does not have.

## What the tests found

The old fault tests found six gaps in the library, which [its entry](replica.md#what-the-block-devices-tests-found) lists. One could lose acknowledged writes.

Two tests went wrong because the pod now takes dead servers out of the sets. One killed three daemons, and then forced the set to a copy that the pod had just excused, which made a reset of what was meant as a shrink. Those tests now run with `min_copies = 3`.

Without the fence, a deposed primary's old write is now refused by the writer check at every copy. So the test that takes the fence out needed a read as well, or it saw only two primaries that fought for ever.

## The figures

They are fio's longest write in the demo, on a VM with 32 cores, with the copies in RAM, 16 servers and a timeout of 52 ms. No run lost a write or had an error. Runs in which the host withheld over 2 s of CPU are in brackets.

| Run | Target, ms | Measured, ms |
|---|---|---|
| 32 volumes, 9 servers silent, `--least-copies 1` | 80 | 65, 66, 69, 76, 76 (84, 86, 177, 189) |
| The same while the pod kept `min_copies = 2`, as the demo at first left it | | 81, 81, 82 |
| 32 volumes, 9 silent, two copies needed | 80 | 71, 71, 78 |
| A drain | 20 | 9, 10, 15, 18, 42 (21). The 42 was among the first writes, 3 s before the drain, which itself took 12 |
| 2,000 volumes at 25 writes a second each, 9 silent | 120 | **Missed:** (2,442), in the only run in which every volume was still being written |
| 2,000 volumes at 10 writes a second each, 9 silent | 120 | **Missed:** (191, 208, 280). Those were as fio began or verified. In the failover the longest took 120, 163 and 163 |

With the pod's `min_copies` above the daemons', the pod cannot excuse two of three copies, so the primary waits two ticks and writes a record of its own.

**2,000 volumes at that rate overload the machine before any fault.** The 50,000 writes a second took about 10 cores in the daemons, 8 in the gateways, 4 in fio and 4 in the pod, and writes took up to 200 ms throughout.
The failover itself took 249 ms. The 2,442 ms probably belong to a volume whose only live copy had been dropped for being slow just before, but nobody checked that.
The next section follows that up.

Two wrong turns in measuring that: one fio takes 25 s to start 2,000 jobs, so most had finished before the fault. And 63 that start at once measure their sleeps on a busy machine, and then spin.

## 2,000 volumes at the full rate

All runs here had 25 writes a second to each volume, 9 of 16 servers silent, and a 32-core VM that ran nothing else. It never showed more than about 27 cores busy. Stolen seconds are those of the 8 s round the fault.

**The profile of a daemon was flat.** By a count from the code, a write cost about 80 system calls and 12 wakings. The first change removed those that could find nothing: a second `recv` on an empty socket, a read of the disk's bell, and a second look at the pod in each turn. It also wakes one thread for a batch of quick jobs.
It mended a stall that no profile shows, too. In a program with threads, each doubling of the table of descriptors waits for the kernel, which took 25 to 31 ms in a small trial, and a failover opens enough connections to cause one. These parts were not timed one by one.

| Seeds 701 to 703, in turn | Longest write, ms (stolen) | In the failover | Before the fault | The daemons' cores |
|---|---|---|---|---|
| Before | No result in 55 s, 2,307 (2.2), 2,225 (6.2) | 270, 236 | Up to 240 | 9.7, 9.2 |
| After | 2,326 (28), 2,380 (20), 238 (0.5) | 337, 250, 115 | Up to 268, 210 and 80 | 6.7, 6.8, 12.4 |

**The machine has two states.** In the good one a write takes under 25 ms, and the pod uses 0.8 cores. In the bad one writes take 150 to 200 ms, and the pod uses 4 to 5 cores. A set there had 13 versions by the end of a run, where it otherwise has 4 to 6.
So a backlog makes copies miss the demo's `copy_timeout_ms` of 52, they are dropped and filled, and that keeps the backlog up. Every run in the bad state had a write of over 2 s, which ended when the servers returned. That fits a volume whose only live copy was out of its set at the fault.

Each of these variants then ran once, on seeds 711 to 713, without the final check of the blocks. They show a direction, and no more.

| Least time between a busy daemon's turns | Other changes | Stolen | The daemons' cores | In the failover | When the servers return |
|---|---|---:|---:|---:|---:|
| None | Nice -10 | 0.8 | 13.7 | 100 | 213 |
| 0.5 ms | | 1.8 | 9.5 | 145 | 163 |
| 0.5 ms | Nice -10 | 13.6 | 9.9 | 207 | 2,256, in the bad state |
| 0.5 ms | Patience of 500 ms | 3.1 | 9.4 | 104 | 171 |
| 0.5 ms | Nice -10, 2 fills at a time | 0.5 | 9.5 | 119 | 148 |
| 1 ms | Nice -10, 2 fills, patience of 500 ms | 2.5 | 7.9 | 122 | 96 |

The daemon keeps the pause of 1 ms and the 2 fills. The pause applies only while 64 volumes are in use within 10 ms, since it would slow a few clients that wait for each write. With 128 volumes on 5 servers and 6 shared cores, it gave 14,400 and 25,300 writes a second, against 16,200 and 18,200 without.
Fewer fills bring copies back more slowly over a network with long round trips, which was not timed. A higher priority showed no gain of its own. A longer patience is the user's setting, and the demo's stays as it was.

**With both changes the target of 120 ms is still missed.** On the new seeds 901 to 903 the longest writes took 2,180 ms (6.8 s stolen), 318 (18) and 2,182 (12). In the failover itself they took 229, 148 and 158. No write was lost or failed.
The first and the last run were in the bad state before the fault. No run of this code met a calm host. The next step is to keep a copy in its set while its daemon is merely behind, which would end the bad state.

| With the first change only, seeds 811 to 813 | Target, ms | Longest write, ms (stolen) |
|---|---|---|
| 32 volumes, 9 servers silent, `--least-copies 1` | 80 | **88** (1.2), 75 (0.2), 69 (0.1) |
| A drain | 20 | 14 (0.1), 11 (0.1), 12 (0.1) |

These two targets were 70 and 10 ms before the move onto the library. Two of the first row's runs and all of the second's miss those.
