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

**A new pod has a group for each server up to 48 servers.** Until 0.6.0 a larger one had about 48 groups, but at least two to a cell, and at most 131,072 shards in a group. So 1,000 servers had 250.
One to a cell would leave three of its memories idle. The limit on shards keeps a step that handles a whole table to a few milliseconds. `groups_per_cell` overrides the choice.

Fewer groups probably win at 48 servers too. That default stays until `flood` and `dense` have been compared on a quiet machine.

## What is left

The last process of 1,000 still misses the simulator's bound of 102 ms. It is busy throughout: 19,900 requests and their replies cost 80 ms there, and reading 16 MB costs 63.
The takeovers themselves need some 6,000 requests, by estimate. Most of the rest tend 124 boards at every beat. Tending a dead cell's board less often is the next thing to try.

If a whole cell exits, the next cell's leader learns that only from its probes, which take up to a beat and two waits for a reply: 22 ms. In `crash` about one fault in sixty takes a whole cell.

## Groups by shards alone

Once every server follows its shards, the pod pays for each pair of a group and a server. With 250 groups there were 125,000 such pairs.
**Since 0.6.0 a pod of over 48 servers has 48 groups, or one for each 131,072 shards if that is more.** They lie at even gaps round the ring, so 77 of 125 cells have none.
The number is the option `groups`, and is stored with the pod. Stored pods keep their counts, and a pod of up to 48 servers is as it was.

These are single runs of 11 s on a 32-core VM, with 5,208 shards to a server. Half of the processes and one more go silent, and restart 3 s later. All have [batched runs](runs-in-batches.md), and those with daemons have no columns on `Serve`.
"Stolen" is the CPU that the VM's host withheld during the run.

| Servers | Groups | Failover, ms | Missed epochs | Needless failovers | Cores | Stolen, s |
|---|---|---|---|---|---|---|
| 250 with daemons, timeout 81 | 64, as before | 166 | 11 | 67 | 11.3 | 4.7 |
| | **48** | 173 | 6 | 0 | 9.3 | 2.3 |
| | 10 | 178 | 6 | 0 | 8.3 | 4.3 |
| 500 with daemons, timeout 130 | **48** | 422 | 16 | 1,028 | 14.2 | 12.9 |
| | 20 | 426 | 18 | 3,754 | 16.3 | 31.6 |
| 1,000 with watchers, timeout 260 | **48** | 541 | 2 | 0 | 13.8 | 6.7 |
| The same on a noisier host, back to back | 250, as before | 1,133 | 17 | 0 | 19.3 | 23.2 |
| | **48** | 533 | 4 | 0 | 14.0 | 14.0 |

Release 0.5.0 took 740 to 890 ms with watchers and 250 groups, in longer runs on a calm host. With daemons and 250 groups, 1,000 servers gave no report in 70 s, while 121 s were stolen.

**A wrong guess.** A prototype on 8 cores, in time stretched fourfold, had taken 355 ms there. It had also found 10 groups better than 64 at 250 servers.
In real time, fewer than 48 saved a little CPU and no time. So the floor of 48 stays. It also leaves a pod room to grow, since its groups are fixed for life.

**One to a cell, and not two.** A cell's groups share one leader's thread, and a lost cell would stall both. Two would use all eight memories of 24 cells. One uses five in each of 48, which are more disks.

What it costs a pod of 1,000:

| | 250 groups | 48 |
|---|---|---|
| Shards that wait when a cell loses its memories | 0.8% | 2.1%, and none in 77 cells |
| Disks that hold history | 1,000 | 240 |
| Share of the history on the fullest disk | 0.8% | 2.1% |
| Shards that a takeover loads, and that a recovery puts in doubt | 21,000 | 108,500 |
| Most shards that the pod can ever hold | 262 million | 50 million |
| Cells with no leader's work, which can rescue at leisure | 0 | 77 |

Added servers take no group from a cell that has only one, since that would even nothing out. A group whose cell is removed goes to one that has none.
