# The event loop, and what waking costs

A pod at rest does little but beat: each process posts one small request to each of 8 memories every
12 to 30 ms. At 1,000 servers on one machine that is 267,000 requests a second, so the loop's cost for
one of them decides whether the pod fits.

Figures are from `fabric_benchmark heartbeats` (last in d925a2c), which runs real hosts and only the beats of the
processes, on a 32-core Intel Xeon 2.6 GHz VM, Debian 12, that had other work throughout. The same
program cost from 31 to 51 µs an operation at different times, so compare only within a table.

## Where the time goes

| Servers, period | Cores | CPU for each operation | Sleeps for each |
|---|---|---|---|
| 48, 12 ms | 1.2 | 37 µs | 0.73 |
| 1,000, 30 ms | 8.1 | 31 µs | 0.66 |

`perf` puts 33% in the kernel's waking of the peer, and 20% in switching tasks. Reading the ring and
serving the request together are about 10%.

## Asio or epoll

We meant to use Asio. Rings do not fit it well: it must arm a descriptor again after each event, a
bell must then be read to clear it, and a timeout shorter than a millisecond is a `timerfd`. With
epoll, a bell is edge-triggered and never read, and a sleep is one call. We built `Poller` both ways
(Asio: commit 03c9a88) and ran them in turn, three times, with 48 servers:

| CPU for each operation, µs | epoll | Asio |
|---|---|---|
| On 2 cores | 26.0, 25.0, 22.9 | 35.2, 31.6, 36.6 |
| On 32 cores | 50.7, 50.8, 48.0 | 64.4, 46.6, 53.7 |

On 32 cores the difference is lost in the noise. On 2, where a pod must also fit and CPU is what it
lacks, Asio costs 40% more. The epoll version is also the shorter, so it stayed. It needs Linux 5.11.

## Two ways to sleep less that did not pay

A host wakes four or five times for the 8 beats of a period, because they do not come quite together.

**Dozing** (commit fdbbd79). After the first beat, a host lets the others gather for a while, and
only a request that is not a beat rings its bell. A process does the same for the replies. We expected
to save a third.

| 48 servers, doze | 0 | 300 µs | 600 µs | 1,200 µs |
|---|---|---|---|---|
| Sleeps for each operation | 0.74 | 0.78 | 0.60 | 0.58 |
| CPU for each, µs | 31.3 | 34.7 | 30.1 | 30.4 |
| Median latency, µs | 598 | 729 | 1,024 | 1,950 |

With 248 servers on 8 cores and a doze of up to 5 ms it was the same: 0.69 sleeps became 0.52, and
42.1 µs became 41.9. The end of a doze is a wake-up too, and every roll call would have paid the
latency. We removed it. The machine was saturated during these runs, and one with idle cores, where
waking costs most, might judge it more kindly.

**`SCHED_BATCH`**, so that a woken host does not preempt the process that is still posting: 29.9 and
35.0 µs against 32.2 and 34.6, with no fewer sleeps (248 servers on 8 cores, under `chrt -b 0`).

What is left to gain is in the protocol: fewer beats, or beats to fewer memories.

## When to spin

Spinning is what delivers 2 µs ([rings against TCP](rings-against-tcp.md)), and it would ruin a
crowded machine. So a program spins only if the machine has three cores for each server on it. Even
then it spins for 100 µs, and doubles that, up to 3 ms, only while longer spinning would have caught
the next piece of work. If it is preempted in mid-spin it stops for a while. These constants are
reasoned and not tuned.
