# One writer for each piece of state

**The problem.** Every part of a process was handed one `Context`, with the clock, the map, the membership view, the routes, admission, the connections to memories, a
random stream and a counter of effort. 26 classes shared it and 22 could write it. The lint checks that folders depend only on those before them, but it reads
`#include` lines, and everyone included `context.h`. So it could not see that data went round in circles:

| State | Was written by | Is written by |
|---|---|---|
| The membership view | The board, gossip, the monitor, the daemon monitor and `Parts` | `Parts` |
| The routes | Gossip, each cell, each group and `Parts` | `Parts` |
| The clock | `Parts`, and through the hosts' times `Memories` and the relays | `Parts`. The hosts' times are apart from it, and `Memories` writes them |
| The counter of effort | The request queue and failback of every group; the cell read it | Each group has its own |
| The random stream | The router, the rescue and every campaign | Each has its own |

To learn why a process thought another dead, one had to read five files.

**Options.**

1. *Keep `Context`, and give each part a const view of it with a setter or two.* It is the smallest change, but a setter is still a write from anywhere.
2. *Give each part its own copy of what it reads, and send it changes as events.* That is the purest. The view of 1,000 servers would be copied for each of the cells that a
   rescuer serves, and each copy could be a step behind the others. We did not build it.
3. *Parts read shared state through const references, and return what they have found.* One class applies the findings. This is how etcd's Raft core returns its effects.

We chose the third. `Context` is what is left: who the process is, the map and the time, all read-only. Whatever else a part needs is in its constructor, so `parts.h` is now
the diagram of a process, and a missing `const` there shows who may act on what. The board returns the signs that it has read, the monitor its findings, and a cell the claims that it has seen.
`Parts` merges them in about forty lines, which are the only ones that change the view or the routes.

**What stays shared.** `Memories`, the batcher, the relays and the observer are outputs, and many parts post to them. Each owns its queues. `Admission` is a rate limiter
from which every group draws. Cells and groups come and go, so they hand these on in one struct, `LeaderServices`, which only `src/pod/leading` sees.

**What it cost.** 370 lines, most of them constructors and two new headers. A sign that is read from the board now enters the view at the end of the step, and not in the middle. Nothing is decided before then.
The simulator's tests and the planted bugs passed unchanged, though every seed now draws other random numbers.

**The request queue** had 561 lines and three concerns. `Assigner` now chooses primaries, and is the only part of a group that reads the view. `HistoryReader` answers for old epochs.
What is left holds requests and picks the next record. We had expected to split it between requests and records, but those two share four queues, and the cut would have been all interface.
