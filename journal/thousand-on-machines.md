# 1,000 servers with daemons, on separate machines

## The questions

On one machine of 32 cores, a pod of 1,000 with storage daemons [misses its targets](crowded-thousand.md), and every core is busy while it does. That machine cannot answer these:

| Question | Why one machine cannot answer it | The least that can |
|---|---|---|
| Is the miss due to the shared cores, or to the design? | 3,000 programs take turns on 32 cores there, so a step costs 150 to 300 µs, and the timeout has to be 260 ms | A core for each server: 250 machines of 4 cores, and one for the bench |
| Does a pod of 1,000 start over a real network, and come back from a partition? | Its messages go through shared memory, which loses nothing and needs no dial. [The last try](real-machines-redesign.md) never started | The same |
| Do daemons, TLS, disks and `init`'s defaults work together on separate clocks at all? | They have never met there | 48 machines, first with one server each, and then with four, as in the large pod |

**The answers.** A pod of 1,000 started by itself in all five tries: in 7 to 10 s with four or five servers on a VM, and in 33 s with eight. No run had a violation.
**It came back from a partition in only one run of three,** within the 11 s that the runs had left. **Both targets for write stalls are missed by far.**
The VMs' hosts withheld so much CPU that these runs cannot say how much of that is the design's. They do show two faults of the design: late verdicts, and [caches that have too much to pass on](#the-caches-of-the-slices).

## Method

`tools/on-machines` ran each pod: `tenure init` with its defaults and `keepalive`, so with TLS, synced disks, a timeout of 150 ms and `min_copies = 2`. Each server had a stand-in daemon that keeps its sets, and the units' priorities.
The bench ran on a further VM of 8 cores, with the load of `thousand-served`, and checked every answer and every token that a daemon was given. It cannot check the rules *stored*, *majority* and *accessors* there.
The pods of 48 and 192 had 2,500 moves in an epoch, and as many shards to a server.

A rack's death stopped its processes, memory hosts and daemons, which came back 2 or 3 s later without their witnesses. A mass fault stopped only processes. The kernels ran on, and so acknowledged TCP.
The partition parted half of the racks from the rest for 10 s by packet filters, and the bench reached both sides. Each VM set its clock by the bench's, and was at most 2.4 ms off at the end of the runs in which we looked, but for the second pod of 1,000. A fault is timed from the first signal.

The VMs' network is a tunnel on their own cores, with a least round trip of about 2 ms. Each pod had other VMs, but for those that say so. [The reports](reports/thousand-on-machines) are kept, and [a patch](alternatives/counts-by-kind.patch) has the trace, which the mended builds of the first table had on.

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
  We first blamed starved judges. But in the first run the latest verdict of each fault was on a cell's leader, and came from a follower on a fairly calm VM. The finished scheduler mends one cause of late verdicts, and has not run here with that mend.
- **The worst of 1,000 machines sets the figure.** In all three faults of the last run the last daemon was server 259 or 459, which shared a VM.
- **With `min_copies = 2`, the daemons shrink two million sets themselves** after 501 deaths. That took 750 ms more, in two or more calls to each group.
- **A daemon sends one request for each dead server, and again after each batch of gains.** That was nearly 800,000 requests in the fault.

The bench's own figure for the failover of 501 was 5.2 s in both runs, which is until the victims were back. The daemons had all their gains after 1.2 and 1.1 s.
The bench waits for every shard with a live home, and the only live home of 226 and 304 shards had not been put back in their sets since earlier deaths.

## A second pod, with two cores for each server

Those VMs lost half a core for each that they used, so the first question is still open. [The manual](../docs/deploy.md#choosing-machines) asks for two cores a server, which is 250 VMs of 8 cores.
Their hosts should then hold half as many of our servers. **Do the stalls meet their targets there, and does the finished scheduler start and recover as its draft did?**

No. These VMs lost as much, and 17 of them were 30 ms from the bench, so that their clocks were up to 18 ms off. The build had the leaders' kept pages, and the scheduler before its last mends. The faults were as above.

| VMs of 8 cores | Seed | Served after `begin` | A rack: half of the shards, 99%, all | 501 processes | After the partition | Missed epochs | Cores stolen |
|---|---|---|---|---|---|---|---|
| All 250 | 5413 | 9.0 s | 262, 661, **over 3,000**; and 281, 797, over 3,000 | 609, 2,136, **over 4,000** | **Epochs were still up to 6 s late after 11 s** | 185 of 320 | 0.89, 4.7 |
| The 125 calmest and nearest, with eight servers each | 5414 | 33 s | Not known | Not known | **Likewise late** | 293 of 320 | Not known |

In the first, 61, 71 and 868 shards still waited when the faults were undone, and the sets were never all full again. We did not trace those shards.
The second **collapsed after the first rack's death, and stayed so.** Its first `begin` had reached no server, and the tool repeated it. Our limit on its time ended it before its report, so we have only its lines of progress, which show no violation, and no counts of its hosts.

## The caches of the slices

In both pods of 250 VMs, the VM that sent the most was nearly always one of the four that had a slice's cache. After a return it sent 100,000 to 170,000 TCP segments a second, and the median VM about 20,000.
In the second pod, the servers of one such VM had 112 wrong verdicts outside the faults, counting each judge, while its host took up to five of its cores. Each brings failovers and sets to grow. So **passing all changes through four processes has moved the overload there.**

The run with 11 slices had at most 66,000 after a rack's return, and 123,000 after that of 501. It is one run, on chosen VMs and with `min_copies = 1`.
On that evidence a slice now has at most 12 cells, which gives 1,000 servers those 11 slices. A pod whose servers share their cores keeps 4, [which cost it fewer steps](crowded-thousand.md#what-each-change-gained). **No pod has run on separate machines since.**

What to try next:

1. Let a hop hold growths for a beat, so that they share packets. Each now leaves in the step in which it came, and in the pod of 192 a third or more only to be answered "busy".
2. Leave the cache of a slice as soon as it has had a wrong verdict. It now takes the role back whenever it returns.
3. Run on machines that lose no CPU. Choosing VMs by their stolen time under a lighter load did not give that.
