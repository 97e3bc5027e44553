# 1,000 servers with daemons, on separate machines

## The questions

On one machine of 32 cores, a pod of 1,000 with storage daemons [misses its targets](crowded-thousand.md), and every core is busy while it does. That machine cannot answer these:

| Question | Why one machine cannot answer it | The least that can |
|---|---|---|
| Is the miss due to the shared cores, or to the design? | 3,000 programs take turns on 32 cores there, so a step costs 150 to 300 µs, and the timeout has to be 260 ms | A core for each server: 250 machines of 4 cores, and one for the bench |
| Does a pod of 1,000 start over a real network, and come back from a partition? | Its messages go through shared memory, which loses nothing and needs no dial. [The last try](real-machines-redesign.md) never started | The same |
| Do daemons, TLS, disks and `init`'s defaults work together on separate clocks at all? | They have never met there | 48 machines, first with one server each, and then with four, as in the large pod |

**The answers.** A pod of 1,000 starts by itself in 7 to 10 s, and comes back from a partition with no operator. No run had a violation.
**Both targets for write stalls are missed by far.** The VMs' hosts withheld so much CPU that these runs cannot say how much of that is the design's.

## Method

`tools/on-machines` ran each pod: `tenure init` with its defaults and `keepalive`, so with TLS, synced disks, a timeout of 150 ms and `min_copies = 2`. Each server had a stand-in daemon that keeps its sets, and the units' priorities.
The bench ran on a further VM of 8 cores, with the load of `thousand-served`, and checked every answer and every token that a daemon was given. It cannot check the rules *stored*, *majority* and *accessors* there.
The pods of 48 and 192 had 2,500 moves in an epoch, and as many shards to a server.

A rack's death stopped its processes, memory hosts and daemons, which came back 2 or 3 s later without their witnesses. A mass fault stopped only processes. The kernels ran on, and so acknowledged TCP.
The partition parted half of the racks from the rest for 10 s by packet filters, and the bench reached both sides. Each VM set its clock by the bench's, and was at most 2.4 ms off at the end. A fault is timed from the first signal.

The VMs' network is a tunnel on their own cores, with a least round trip of about 2 ms. Each pod had other VMs, but for those that say so. [The reports](reports/thousand-on-machines) are kept, and [a patch](alternatives/counts-by-kind.patch) has the trace, which all but the first two runs had on.

## The figures

Stalls are the milliseconds until every shard was writable. The targets are 250 for a rack, and 500 for half of the processes.

| Servers, VMs of 4 cores | Build, seed | Served after `begin` | A rack | Half of the processes | Epochs on time after the partition | Missed epochs | Needless failovers | Cores stolen from a VM: median, worst |
|---|---|---|---|---|---|---|---|---|
| 48 on 48 | d707dc37, 5401 | 0.6 s | 223, 232 | 373, 406 | At once, but for one 3 s later | 5 of 310 | 1,307 | 0.14, 1.8 |
| 192 on the same 48 | d707dc37, 5402 | 1.9 s | Over 3,000, twice | Over 3,000, and 553 | After 4 s | 197 of 350 | 80,749 | 0.30, 1.6 |
| 192 on 48 | [Mended](changes-through-caches.md), 5403 | 9.7 s | 343, 700 | 924, 1,035 | After 1 s | 26 of 310 | 17,091 | 0.4, 2.8 |
| **1,000 on 250** | Mended, 5411 | 6.8 and 9.6 s | **769, 870** | **1,989** | After 5 s | 76 of 320 | 1,697,414 | 0.50, 2.7 |
| 1,000 on the best 200 of those, with `min_copies = 1` and 11 slices | Mended, 5412 | 10.1 s | 604, 689 | 1,070 | | 13 of 150 | 56,930 | 0.43, 2.6 |

The mended builds have a draft of the scheduler for background packets, and lack the leaders' kept pages of tenures. Nearly all of a start is `tenure begin`, and we did not trace why that took so long.

## Where the time goes

| 1,000 servers | Half of the shards were writable | 90% | 99% | All |
|---|---|---|---|---|
| A rack, twice | 240, 239 | 360, 336 | 500, 490 | 769, 870 |
| 501 processes | 691 | 1,082 | 1,395 | 1,989 |
| The same with `min_copies = 1` and 11 slices | 368 | 625 | 884 | 1,070 |

- **The last verdict comes late.** Most came by 200 ms after the fault, but single ones until 550, and each makes every group write another view. Half of the daemons had heard of every death only after 430 to 620 ms, in all but two faults.
  A cell has one judge, and with 125 cells some judge is always on a starved VM. That is our reading: we did not match the late judges with their VMs.
- **The worst of 1,000 machines sets the figure.** In all three faults of the last run the last daemon was server 259 or 459, which shared a VM.
- **With `min_copies = 2`, the daemons shrink two million sets themselves** after 501 deaths. That took 750 ms more, in two or more calls to each group.
- **A daemon sends one request for each dead server, and again after each batch of gains.** That was nearly 800,000 requests in the fault.

The bench's own figure for the failover of 501 was 5.2 s in both runs, which is until the victims were back. The daemons had all their gains after 1.2 and 1.1 s.
The bench waits for every shard with a live home, and the only live home of 226 and 304 shards had not been put back in their sets since earlier deaths.

## A second pod, with two cores for each server

Those VMs lost half a core for each that they used, so the first question is still open. [The manual](../docs/deploy.md#choosing-machines) asks for two cores a server, which is 250 VMs of 8 cores.
Their hosts should then hold half as many of our servers. **Do the stalls meet their targets there, and does the finished scheduler start and recover as its draft did?**
