# 1,000 servers with daemons, on separate machines

## The questions

On one machine of 32 cores, a pod of 1,000 with storage daemons [misses its targets](crowded-thousand.md), and every core is busy while it does. That machine cannot answer these:

| Question | Why one machine cannot answer it | The least that can |
|---|---|---|
| Is the miss due to the shared cores, or to the design? | 3,000 programs take turns on 32 cores there, so a step costs 150 to 300 µs, and the timeout has to be 260 ms | A core for each server: 250 machines of 4 cores, and one for the bench |
| Does a pod of 1,000 start over a real network, and come back from a partition? | Its messages go through shared memory, which loses nothing and needs no dial. [The last try](real-machines-redesign.md) never started | The same |
| Do daemons, TLS, disks and `init`'s defaults work together on separate clocks at all? | They have never met there | 48 machines, first with one server each, and then with four, as in the large pod |

**The answers.** A pod of 1,000 started by itself in all ten tries. With [the mends of the third round](#a-third-round-what-feeds-itself) it served within 9 s, **was on time 1 s after a partition of 10 s had healed** in both runs on 250 VMs, and no longer collapsed on half as many.
Without all of them it came back within 11 s in two runs of five, and one overloaded run broke *progress*. **Both targets for write stalls are still missed by far.**
The VMs' hosts withheld so much CPU that these runs cannot say how much of that is the design's. They do show two faults of the design: late verdicts, and leaders that are busy for most of a second after 501 deaths.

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
On that evidence a slice now has at most 12 cells, which gives 1,000 servers those 11 slices. A pod whose servers share their cores keeps 4, [which cost it fewer steps](crowded-thousand.md#what-each-change-gained).

## A third round: what feeds itself?

We asked three questions, each before its VMs were started.

1. **Which traffic keeps a pod of 1,000 late after a partition?** The counts of the second pod show a late leader's VM sending 17,000 datagrams a second and dialling 700 times, but not who asked it for what.
   A pod of 192 no longer shows this, and the load on a leader and on a slice's cache grows with the number of servers. One machine cannot show it, since its messages cost no packets. So we traced 1,000 servers on 250 VMs.
2. **With that mended, does a pod also come back when its machines are short of CPU?** The only pod that had collapsed for good had eight servers on a VM, so we traced 1,000 servers on 125 VMs.
3. **What are the figures with all the mends,** on 250 VMs and on 125?

### The figures

All VMs had 4 cores. The faults were as above, and each run lasted 85 s, or 425 epochs. The first two runs had [the trace](alternatives/counts-by-kind.patch) on, which costs some CPU, and each had its own VMs. The last three shared theirs.
They also had a mend of late verdicts, by which a cell's heir gets its share of packets at once.

| VMs | Build, seed | Served after `begin` | A rack | 501 processes | Epochs on time after the partition | Sets full after the three returns, s | Missed epochs | Needless failovers | Violations | Cores stolen from a VM: median, worst |
|---|---|---|---|---|---|---|---|---|---|---|
| 250 | 9247dd15, 5441 | 5.6 s | 587, 910 | 1,725 | After 5 s | 16.4, 6.4, 12.8 | 82 | 1,673,040 | 0 | 0.14, 2.5 |
| 125 | The first five mends, 5442 | 8.3 s | Over 3,000, twice | Over 4,000 | **Never** | Never | 374 | 2,599,621 | **84** | 0.45, 1.9 |
| **250** | All six, 5443 | 5.0 s | **776, 495** | **1,569** | **After 1 s** | 1.4, 2.2, 5.7 | 19 | 1,616,729 | 0 | 0.20, 2.3 |
| **250** | All six, 5444 | 8.1 s | **691, 551** | **2,012** | **After 1 s** | 2.6, 2.8, 5.6 | 28 | 1,514,129 | 0 | 0.24, 2.0 |
| 125 | All six, 5442 | 6.0 s | 949, 2,154 | 2,211 | After 3 s, but for five later ones | 4.8, 3.0, 13.1 | 73 | 2,152,193 | 0 | 0.20, 2.2 |

The report keeps three of the 84 violations. All three broke *progress*: at the end, a group that was still late did not answer a read of an old epoch.

**The two runs on 125 VMs do not show what the sixth mend gains.** The VMs of the first lost twice as much CPU, some were 30 ms from the bench, and it had the trace on. Nor did we time the other mends apart on VMs.
On the 250, half of the shards were writable 223 to 234 ms after a rack's death, and 99% after 350 to 527. We did not trace the rest in those runs, nor the needless failovers, nor a longest write stall of 11 to 13 s in three of the four runs that came back.

### What fed itself

Each mend but the last row's has a test in `tests/sim/through_caches_test.cc` that fails without it.

| What the trace showed | Now | In the simulator: before, after |
|---|---|---|
| **When the partition healed, leaders wrote 931 MB of mail in a second, and many of them were then deposed.** Those who had been behind it asked by mail, since their last probes had been ignored, and they needed 10 s of large pages | In a pod with caches, a large page goes by the connection first. If it is asked for again, that asker's pages go by mail for a second. Behind a real cut, one such page in a second is two timeouts late | |
| **Daemons' changes left the caches 5,800 times in the 2 s after the healing.** They had been unanswered for long, and the cell's progress was heard of again. They then stayed away for 10 s, also from each new leader. A VM on which one was taking over answered 12,000 probes a second | Silence counts only while the cell's progress is heard of. The caches are left only for one leader, and only until the straight way has been silent for a second too | 11 and 0 straight changes after a cut; 6 and 0 to new leaders |
| After a return, a slice's cache sent 10,000 to 15,000 messages a second, most with a few growths | A cache sends growths and their answers to a process at most four times in a timeout, unless another message leaves anyway | 819 and 27 messages on the busiest connection |
| A wrongly judged cache took its slice back at once | For 30 s it is the last choice in its cell. One that has restarted still takes it back | |
| **On 125 VMs, daemons' changes were repeated 50,000 times a second.** Answers took longer than the waits, and a call that ran out of patience was made anew. The daemons, which run at a lower priority, were starved: 150 verdicts on late daemons in the last 25 s, and 2 on processes. Each brought more changes | A process waits three times its slowest recent answer, up to 3 s, before it repeats a change, probes for it or leaves the caches. Its call lasts longer likewise | A change that takes 1.2 s is sent once |
| During the partition, processes with 4,000 open proposals took 40 ms a step. They walked round the ring for each, in every beat | A review finds the way once for each kind of request. We did not time that | |

### Wrong guesses

- **That a daemon's one request for each dead server matters.** There were 1.8 million after 501 deaths. A profile of 400 simulated servers gives about 1 ms for each process, which would be about 10 ms at this size, without gRPC's thread. We left them.
- **That the last daemons wait 1.2 s for a view that never comes,** since half of them were writable just then. But nearly all drops had reached the leaders sooner. Leaders were busy for most of the time from 200 to 800 ms after the fault, and at least two new ones decided nothing for 400 ms.
- **That it was enough to stay with the caches while no progress is heard of.** A follower hears old progress for up to 1.5 s after a cut, and left the caches on that.

### What is still open

- **Late verdicts.** In the traced run, the second rack's last victim was judged after 460 ms. One VM had stalled just before, and judges wait longer after a wrong verdict.
- During the partition, one cell's leader took 35 ms for each step, with no open requests to speak of. It was rescuing distant cells. The simulator did not show this.
- Leaders turned away up to two thirds of all growths. A pause that grows with the slow answers would shed those too, and is untried.
- No pod has run on machines that lose no CPU. Choosing VMs by their stolen time under a lighter load did not give that.
