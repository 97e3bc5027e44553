# What the fixes of 0.7.0 cost

The pod's write stalls and failovers are about as long as before. **The replica library's daemons use about 11% more CPU in a failover, and a dense pod probably does too.**
No run had a violation, a missed epoch, a needless failover or a wrong answer.

## Method

9247dd15 (*before*, of 0.6.0) and 6c5591b1 (*after*) took turns on a fresh virtual machine with 32 vCPUs (AMD EPYC), which ran nothing else. There was no warm-up, each build ran its own bench, and no run is left out.
6c5591b1 was rebased and became aee36c09. That has one more fix, which is not timed: the library compares copies after a loss though an operator has ended the doubt (17c481ca).

Each turn ran these four, with the seeds 12100 to 12102:

```sh
tools/measure production SEED -- --set load.keep_sets=true --set load.server_watchers=false --seconds 13
tools/measure dense SEED -- --set pod.shards=7200000 --set pod.keepalive=true --set load.keep_sets=true \
    --set load.server_watchers=false --set fault.0.pick=random:1 --seconds 13
tools/measure majority-dies SEED -- --seconds 8
build/benchmarks/replica_failover --first-seed SEED --min-copies 2
```

A time is the worst of a run, in ms. *Stolen* is the seconds of CPU that the host withheld from all cores together during the run. *Longest stall* also counts the stalls that begin later, such as those in the victims' return.

## The pod

| Workload | Seed | Before: writable | Longest stall | Failover | Cores | Stolen | After: writable | Longest stall | Failover | Cores | Stolen |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `production-writable` | 12100 | 101 | 414 | 95 | 8.3 | 0.9 | 97 | 214 | 95 | 8.3 | 0.2 |
| | 12101 | 98 | 411 | 100 | 7.9 | 0.4 | 103 | 219 | 98 | 8.6 | 0.5 |
| | 12102 | 100 | 261 | 96 | 8.2 | 2.2 | 97 | 220 | 96 | 8.3 | 0.2 |
| `dense-writable` | 12100 | 138 | 138 | **1,561** | 11.2 | 0.7 | 99 | 99 | 147 | 6.8 | 0.2 |
| | 12101 | 113 | 113 | 136 | 6.3 | 0.4 | 101 | 101 | 143 | 7.2 | 0.3 |
| | 12102 | 118 | 118 | 130 | 6.4 | 5.1 | 105 | 105 | 143 | 7.1 | 0.3 |
| `majority-dies` | 12100 | | | 65 | 3.3 | 0.1 | | | 65 | 3.1 | 0.0 |
| | 12101 | | | 64 | 3.3 | 0.1 | | | 78 | 3.4 | 0.2 |
| | 12102 | | | 77 | 3.3 | 0.1 | | | 67 | 3.2 | 0.1 |

- The target of both writable workloads is 100 ms. **The new build missed it in three runs of six,** by 1 to 5 ms. The old one missed it in four.
- Leaving out the old build's first run, `dense-writable` takes 6.8 to 7.2 cores against 6.3 and 6.4, and its worst failover is 6 to 17 ms later. The cause is not traced.
- **That first run is unlike all the others.** With one victim at a time, the bench found 36,186 shards with no live copy, though each had a live home outside its set. *Writable* leaves those out. Two of the three failovers lasted until the victim had returned, and the pod took 9,800 MB, against 6,300 to 6,700 in the other runs. Stolen time does not explain it. We did not trace it, and three runs without it do not show that the new build is free of it.
- The shorter stalls are no proven gain. [An earlier series of 0.6.0](figures-of-0.6.0.md) had longest stalls of 209 to 232 ms in `production-writable`. In `dense-writable` it was writable after 102 to 107 ms, with failovers of 139 to 142 ms and 6.3 to 6.6 cores.

## The replica library

The time runs until every shard with two live homes has acknowledged a new write, as in [the benchmark's entry](replica-failover.md). The daemons' CPU is that of the half second after the fault.
Each answer must count every write that was answered before it began. All did, so the benchmark saw no lost write.

| Seed | Before: ms | Daemons' CPU, s | Stolen after the fault | In the whole run | After: ms | Daemons' CPU, s | Stolen after the fault | In the whole run |
|---|---|---|---|---|---|---|---|---|
| 12100 | 137 | 5.15 | 0.01 | 0.4 | 136 | 5.72 | 0.01 | 0.5 |
| 12101 | 130 | 5.26 | 0.03 | 1.4 | 138 | 5.77 | 0.03 | 0.8 |
| 12102 | 132 | 5.15 | 0.02 | 0.4 | 149 | 5.83 | 0.02 | 0.8 |

Every run met the target of 156 ms. **The daemons' CPU rose by 10 to 13% with every seed.** The median shard that moved took its write after 122, 125 and 128 ms, against 117, 115 and 112.
So the library is probably 5 to 15 ms slower, though the two ranges of the worst time overlap. Which fix costs that is not traced.

## What this does not show

Three short runs of each cannot tell a few ms from chance, and the old build always ran first. All servers shared one machine, and the library's daemons kept their data in RAM.
The fixes to operators' commands, upgrades and the block device are not timed, and neither are pods of more than 48 servers.
