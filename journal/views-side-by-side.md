# A leader's views, side by side

## The problem

`dense-writable` stalled for 108 to 121 ms, where the target is 100 and the floor about 65. A trace showed that one thread set that time.
Each of six leaders applied one group's view (1.5 ms), listed it (1.3 ms), woke all 47 processes with their shares (about 2 ms), and only then turned to the next of its eight groups. That took 35 to 40 ms, while a third of the cores were idle.

## The options

Each figure is the stall of one fault in ms, with three faults in a run of 13 s, on a VM of 32 cores. The builds had the trace on, and took turns on the same seeds. The stolen seconds are in brackets.

| `dense-writable` | Seed 9410 | 9411 | 9412 | Mean |
|---|---|---|---|---|
| One group in a step, as it was | 113, 95, 127 (8.4) | 107, 105, 95 (1.6) | 113, 104, 111 (1.0) | 108 |
| [Steps four times as long during a fault](alternatives/longer-steps-in-a-fault.patch), so that three groups share one wake-up | 111, 100, 102 (1.3) | 103, 110, 92 (3.6) | 115, 105, 111 (0.8) | 105 |
| One round of threads applies the views, and another lists them | 102, 105, 108 (2.9) | 100, 98, 86 (0.5) | 109, 92, 97 (0.8) | 100 |

The last of these often needed three rounds, since a view that was decided a millisecond later got its own. So **what was built does both jobs in one round, and first waits up to 2.5 ms for the other groups' views.** All the answers then leave in one step.
Its runs met busier hosts. `dense-writable` ran without the older build beside it:

| | Seed 9420 | 9421 | 9422 |
|---|---|---|---|
| `dense-writable` | 145, 128, 116 (160) | 103, 100, 98 (13) | 105, 93, 103 (9.4) |
| `production-writable`, before | 182, 110, 241 (92) | 97, 84, 90 (14) | 102, 86, 89 (3.4) |
| The same, after | 114, 86, 94 (39) | 107, 91, 89 (33) | 104, 81, 91 (14) |
| With one victim, before | 112, 171, 80 (81) | 79, 78, 78 (9.9) | 75, 70, 72 (3.8) |
| The same, after | 116, 74, 75 (13) | 75, 70, 71 (5.0) | 74, 68, 73 (3.4) |

So the dense stall is about 8 ms shorter, and `production-writable` shows no gain: its groups are small, and it waits for late verdicts and for disks.
The longer steps took `production-writable` from a mean of 95 ms to 92, which is within the noise. They also bring a leader nearer to being deposed as stuck, so they were left out.

## Why it is safe

A record that a majority has accepted counts as in flight until its work has run. So every other part sees what it would see if the memories had answered a little later.
The work uses only its own group's table and kept pages, and the Node's thread waits for it, as it does for a replay. A process with fewer than four cores does not defer at all.
A third of the simulator's seeds with excusals or the replica library now defer, and `SideBySide.ViewsThatExcuseAServerAreAppliedTogether` does so on real threads.

## Where the time goes now

| `dense-writable` | ms after the fault |
|---|---|
| The verdict | 47 to 60 |
| The round has ended | 10 later |
| The leader has sent every share | 5 later |
| The last daemon has its events | 25 to 30 later |

The last phase is bound by the machine. Each of 47 processes needs about 4 ms for its 9,400 events, and each daemon 6. With the bench's own table and the gRPC threads, that fills 32 hardware threads for about 20 ms.
A server with its own cores would need those 10 ms in all. About half of a daemon's time is the stand-in's own table and notes. We left the stand-in as it is, since a cheaper one would improve only the figure.

In `dense-rack` a profile shows no single cause. A trace shows one more: if the rack has a cell's leader, its heir is restoring checkpoints when the timeout ends, and gives two of the eight verdicts 30 to 40 ms late. Every group then writes a second view.

## Wrong guesses

- **[We had expected threads to gain nothing](late-daemons.md#not-built),** since the daemons could not begin until all groups were done. But they had been waiting for the leader, and not the leader for them.
- **A first profile blamed page faults for a third of the time.** Its windows had been picked by a function's name, and lay in the pod's start and in a false failover. Windows that begin with the fault show 2 to 4%.
