# A takeover's fixed work, and fewer groups

## The problem

Without its shards, a takeover still costs by the group and by the cell. With 4,800 shards the last process of 48 failed over in 53 to 64 ms, at a timeout of 56, so there the work already fits
inside the timeout. The last of 248 took 269 to 285 ms, at a timeout of 80. Its thread used 176 ms of CPU:

| Work | ms | Now |
|---|---|---|
| Advancing groups, mostly ones that it had taken already | 54 | A large pod has fewer |
| Polling rings while it waits | 33 | As it was |
| Replies | 26 | |
| Building every group's status, to publish each new ballot | 17 | The ballot comes with its event |
| Finding a memory's link in a tree, included above | 20 | A hash table |

The last two changes were not timed by themselves.

## A wrong guess

The guess was that groups are all that matters to the last process of 1,000. In the simulator, with a timeout of 52 ms, it took 455 ms with 8 groups to a cell, and still 335 with one. A count of its requests
showed why. It may send 256 probes in a beat, and it spent them again and again on the nearest 32 cells, which it had already taken. It reached the last cell after 290 ms.

Now it probes no cell where it leads, repeats give way to first probes, each silent cell widens the search fivefold, and each cell taken lets it attach to one more. It reaches the last cell after 110 ms.

| Last process of 1,000, simulated | 8 groups to a cell | 2 |
|---|---|---|
| Before | 455 ms | 350 |
| With those four changes | 340 | **225** |

## How many groups

| | 8 to a cell | 2 |
|---|---|---|
| Last of 248, real, two faults | 269, 285 ms | 200, 312. With one group: 158, 172, and 93 ms of CPU |
| Last of 248, simulated | 90 ms | 90 |
| Last of 48, simulated | 60 ms | 65 |
| `crash`: cores, in two pairs of runs | 4.0, 3.1 | 2.7, 2.2 |
| `lone-survivor`: cores, likewise | 2.0, 1.6 | 1.5, 1.4 |

The simulated times are rounded up to 5 ms. The real runs were short, and those of 48 servers were on a machine with a load of 40 to 120. They missed epochs, and most had needless failovers, with either number.
Two groups failed over sooner in all four pairs, but none came near its target. `flood` and `dense` collapsed there with both, and so show nothing.

**A new pod has a group for each server up to 48 servers.** A larger one has about 48 groups, but at least two to a cell, and at most 131,072 shards in a group. So 1,000 servers have 250.
One to a cell would leave three of its memories idle. The limit on shards keeps a step that handles a whole table to a few milliseconds. `groups_per_cell` overrides the choice.

Fewer groups probably win at 48 servers too. That default stays until `flood` and `dense` have been compared on a quiet machine.

## What is left

The last process of 1,000 still misses the simulator's bound of 102 ms. It is busy throughout: 19,900 requests and their replies cost 80 ms there, and reading 16 MB costs 63.
The takeovers themselves need some 6,000 requests, by estimate. Most of the rest tend 124 boards at every beat. Tending a dead cell's board less often is the next thing to try.

If a whole cell exits, the next cell's leader learns that only from its probes, which take up to a beat and two waits for a reply: 22 ms. In `crash` about one fault in sixty takes a whole cell.
