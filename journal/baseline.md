# The baseline

The baseline is commit **a7f3dac**, the first in which the whole system ran under `tenure bench`. It already had the roll
call, which is what sets the failover time.

These figures were taken later, in turns with 114f9ad, on an otherwise idle 32-vCPU AMD EPYC VM with Debian 12. The runs are
short because we expected it to collapse. Build it in another folder, and then:

    tools/measure --tenure ../old/build/bin/tenure majority-dies 41 42 43 -- --seconds 20

| Scenario | Seed | Length | Missed epochs | Worst failover | Settle: median, worst | p99 read | Cores |
|---|---|---|---|---|---|---|---|
| `majority-dies` | 41 | 20 s | **1** | 200 ms | 7.0, **238** ms | 68 ms | 4.4 |
| | 42 | 20 s | 0 | 202 ms | 7.1, **106** ms | 47 ms | 4.3 |
| | 43 | 20 s | 0 | 202 ms | 7.2, **111** ms | 47 ms | 3.9 |
| `lone-survivor` | 41 | 15 s | 0 | 261 ms | 4.7, 186 ms | 141 ms | 2.8 |
| `steady` | 41 | 10 s | 0 | | 4.6, 7.2 ms | **5.4** ms | **4.1** |

Figures in bold miss their target. [journal/reports/baseline.txt](reports/baseline.txt) has the rest of each run.

**Good.** It had no violation and no needless failover, and answered every read. We were wrong to expect a collapse: on an idle
machine, it failed over in one epoch from the start.

**Bad.** Its worst settle time was over 100 ms in every run of `majority-dies`, and once over an epoch, at 11.4 s, just after 25
processes had restarted. A calm pod took 4.1 cores. And once an epoch was late, each question about it replayed a whole
segment, so under heavier load it fell behind and stayed there ([overload.md](overload.md)). These runs did not provoke
that, nor the faults behind [bugs.md](bugs.md).

**Since then,** the worst settle time has fallen to 74 ms, the p99 read under faults to 20 ms, and a calm pod to 2.4 cores. Worst
failover has not fallen: it is 216 ms, in runs that try 13 moments of the epoch where these try 5. Short runs were a
mistake, since they leave open whether those 14 ms are a loss. They were not: run at full length later, the baseline took 215 and 218 ms, and
e0a35c7 took 210 to 214. A third run of the baseline then did collapse, and missed 186 epochs of 225, but its VM waited 372 s for the host and we cannot tell which caused which.
With three more seeds the baseline took 215 to 223 ms and missed two epochs, and 8304ad6 took 211 to 215 and missed none.
[The older figures](older-figures.md#against-the-baseline) have the last such comparison.

## The last commit before early failover

That is **af90538**. It has the roll call, moves shards only at a tick, and has [the stricter bench](stricter-bench.md). In a checkout of it:

    make build && SEEDS="1101 1102 1103" tools/measure-targets majority-dies crash stalls bad-links lone-survivor

[These runs](reports/targets-af90538.txt) were at full length, on an idle 32-vCPU AMD EPYC VM. None had a violation or a missed epoch.

| Scenario | Seeds | Worst failover | Worst settle time | Moves on time | Needless failovers |
|---|---|---|---|---|---|
| `majority-dies` | 3 | 213 to 216 ms | 69 ms | 99.7% | 0 |
| `crash` | 1 | 214 ms | 61 ms | 99.97% | 0 |
| `lone-survivor` | 1 | 229 ms | 120 ms | 100% | 0 |
| `stalls` | 1 | No shard moved | 97 ms | 100% | 0 |
| `bad-links` | 1 | 107 ms | 56 ms | 98.3% | **53,136** |

The timeout was 56 ms, and 130 in `stalls`. The slightly earlier 975e4fa took 273 ms in [a short run of `thousand`](reports/short-runs-975e4fa.txt).
