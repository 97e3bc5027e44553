# A starved pod that stayed down

*Superseded by [early failover and one failure detector](../failure-detector.md).*

**Problem.** 1,000 servers once collapsed on a host that took cores from the VM, and did not come back
([rare-beats.md](../rare-beats.md#what-was-left)). We had no way to make that happen again.

Figures are from AMD EPYC VMs of 8 cores, some of which were much slower than others. `benchmarks/starve_pod.py` (last in d925a2c) takes about four fifths of every
core for 5 s of a 25 s run. That alone costs some 28 epochs of the 125.

## Making it happen

250 servers, as crowded as 1,000 on 32 cores, were on time again within 2 s of four kinds of hog. It takes less room than that. With a light load,
600 servers settled in about 30 ms for as long as nothing happened, and after the hog they filled all 8 cores until the run ended. So the same
pod, load and machine have two steady states. We counted what all the processes did in each, with 700 servers:

| In a second | Before | 10 s after the hog has gone |
|---|---|---|
| Pulses | 14,000 | 22,000 |
| Requests to boards | 24,000 | 37,000 |
| Summaries of a cell | 4,400 | 15,000 |
| Processes that serve as a hub | 1 | 8 to 10 |
| Leaders and speakers, of 88 cells | 99 | 106 |

The profile was flat. The loop is this:

1. A speaker beats a few milliseconds late, so its seven cell-mates do not rest, and look again at every pulse. They did 30 pulses a second, not 10.
2. That fills the machine, and every program then gets an equal share: 3% of a core, for the hub too. It managed 16 pulses a second, of 60.
3. So the hub is given up on. The next in its cell begins to follow every cell, and is starved in its turn. Each speaker now tells several hubs.
4. Speakers are given up on as well, and a takeover that is cut short leaves a cell with several leaders for good, each of which the hub must follow.

Timeouts were meant to [stretch](../overload.md#3-everyone-asked-everyone) while a process is late. But that began at a quarter of a *beat*, which is
25 ms where beats are rare, and the loop runs on 10 to 14 ms. We had recounted everything else in pulses, and missed this.

## What we tried

Missed epochs, four runs each, with 600 servers:

| Change | |
|---|---|
| None | 90, 102, 102, 107 |
| A: timeouts stretch from a third of a pulse | 62, 96, 99, 124 |
| B: a process that is that late itself rests, whoever else is late | 56, 102, 115, 125 |
| A and B | 31, 37, 79, 119 |

Neither does anything alone. And with 550, beside A and B:

| Change | |
|---|---|
| Lenience with other cells lasts six times as long | 34, 35, 37, 42 |
| Lenience within a cell lasts twice as long | 30, 34, 37, 50 |
| Both | 30, 37, 86, 113 |
| The first, and C: a speaker that is not late gathers its cell's groups | 28, 30, 31, 37 |

We kept A, B and C (d27e915), and only in a pod with a hub. Longer lenience showed no gain, and would delay the next failover. It was never committed.
Then each of ten VMs ran 550 servers with and without them:

| | Missed epochs | Median ballots |
|---|---|---|
| Without | 49, 51, 53, 54, 54, 63, 80, 84, 96, 99 | 2,615 |
| With | 34, 35, 35, 37, 37, 39, 42, 42, **86, 120** | 713 |

The price could be a slower failover, since a stretched timeout finds the dead later. With 250 servers that twice lose 126 processes, 20 runs each way, we saw
none: the worst was 334 ms with and 328 without. 28 epochs were missed with, and 20 without.

The simulator then found a fault in A: two pauses of one process were enough to slow its timeouts sixfold, and a death went unnoticed for four of them
(seed 13,031,295 at d27e915). One late beat now counts for two pulses at most, until lateness has lasted. After that (ef58284), twelve runs on six VMs missed
27 to 52 epochs, but for two on one VM that missed 97 and 99.

## What is left

The two slowest VMs still stayed down, so the second steady state is narrower and not gone. A hub needs more than an equal share of a full machine, and nothing gives it
one. On separate machines it has a core to itself.

We had expected the loop to be a process that beats into all 8 memories when its board is late. Requests for each pulse hardly rose.
