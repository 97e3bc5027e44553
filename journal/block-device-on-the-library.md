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
| How a gateway hears of a new primary | A try that has waited 1 ms gets an alarm, which the table's news rings | Looking at the table every millisecond, as before. With 2,000 volumes that is two million looks a second, just while the table is being changed |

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
The next step is the 200 µs that a write costs in the daemons, and the 150 µs in a gateway. Neither has been profiled.

Two wrong turns in measuring that: one fio takes 25 s to start 2,000 jobs, so most had finished before the fault. And 63 that start at once measure their sleeps on a busy machine, and then spin.
