# The worst faults

With [early failover](failure-detector.md) in place, the worst failover of `majority-dies` was 93 ms where 75 were asked, and 98.7% of moves were on time where 99 were.
`crash` took 78 ms for 30, and `lone-survivor` 173 for 120. The first two aims were met in every idle run that we made for this entry. **The last two are still missed.**
[The final runs](figures-of-0.3.0.md#the-targets), of five new seeds at full length, **missed the first too,** in four faults of 65. They took 94, 49 and 191 ms.

| Idle | Asked | bd16248 | These runs | Of |
|---|---|---|---|---|
| `majority-dies`, worst failover | 75 ms | 93 | 74, and 70 to 72 in the other runs | 4 runs, 52 faults |
| Its moves on time | 99% | 98.7 to 99.0 | 99.2 to 99.3 | The same |
| `stalls`, worst settle time | 70 ms | 74, at 73c1dba | 59, and no shard moved | 2 runs of 15 s |
| `crash`, median and worst | 30 ms | 45 and 78 | 36 and **42** | 18 faults |
| `lone-survivor`, median and worst | 120 ms | 144 and 173 | 142 and **182** | 14 faults |

"Idle" is a 32-vCPU AMD EPYC VM that ran nothing else, and "busy" is its twin beside builds. The runs are `tenure bench scenarios/NAME.toml`, most of them shortened, with seeds 2101 to 2105 and 2201 to 2206.
They had temporary probes, which wrote the time of each verdict, phase of a takeover, record, answer and move of a client to a file in RAM. `tools/timeline` gives a coarser view from the logs.
The four runs of `majority-dies` are of four of the variants below, each with the changes of the next two sections. None had a violation, a missed epoch or a needless failover.

## The headline: each cell's verdicts were a failover of their own

We had guessed that the 5 ms of `gathering` were a cost. The trace showed that it waited for too little. A fault of 25 wrote **145 to 268 records of failovers for 48 groups.**
All cells reach their verdicts within half a millisecond. But a leader began on its own cell's victims at once, and that took it 2 ms, in which it neither heard nor spread the others.
Then it did all its groups again for the next cell, and each record was a round trip to the watchers too.

A failover now also waits for each suspect whose timeout ends within those 5 ms (4795484). A group writes one record, or two if the fault fell on a beat and so the victims' last beats differ.
On the busy machine the median fault went from 72 ms to 63. We did not wait for every suspect, because the first half of such a split fault would then be decided just as the second half's verdicts came.

What remains after the verdicts, idle, is 3 to 6 ms to choose the moves of a leader's eight groups, and 5 to 10 ms to commit them and bring them to the clients.
**The margin is thin:** the worst of 65 faults may well pass 75 ms. A shorter timeout would buy it, but with 50 ms the worst had been 77, so the timeout was not the bottleneck. We left it at 56, since a stall longer than it moves shards.

## Moves on time: clients were slower than the new leader

We sorted the lost moves of one run by when they had been sent. The guess in the earlier entry was right for only a thirtieth of them.

| Lost moves, of 1.15 million (busy) | Before | After |
|---|---|---|
| Sent after a failover had taken their instance, which is [the price](../docs/failover.md#the-price) | 9,500 | 7,300 |
| Held by a silent leader, and its successor **sealed** before they came again | 2,400 | 320 |
| Held by a silent leader, and its successor failed over before they came again | 440 | 7 |
| Lost by one cell while the victims restarted, which we did not trace | 870 | 0 |

A proposal that came through a server that also went silent must be sent again by its client. Clients moved after 30 to 47 ms, and a new leader sealed after about 30.

| Option | |
|---|---|
| A new leader's first seal waits for the whole timeout | Not built. With a timeout of 130 ms it would miss the settle times that are asked |
| The client leaves after a third of the timeout | Not built. A server would have 9 to 12 ms to answer a ping, and [17 ms already gave needless moves](client-failover.md) on a busy machine |
| **The client leaves after two fifths and not three, and the successor of a silent leader waits 15 ms and not 6** (d656bd0) | Kept. Clients move after 17 to 35 ms |

It also mended `stalls`, whose slowest epochs were those of a watcher that waited 78 ms for its paused server. It costs an eighth more pings. A server now has 15 ms to answer one, and not 25,
so a busy machine will see more needless moves of clients. We did not count them. The Python client keeps three fifths. The price alone is 0.65 to 0.8% of the moves, so 99.3% is about the most that this scenario allows.

## Crash: the client was the bottleneck

We had expected the pod to be slow to learn of exits. In the worst faults the pod had decided by 35 ms, and **the client found a live server only after 40 to 57.**
It kept a connection to each of the 48 servers. gRPC tears down each one that closes on the client's own thread, which was busy for some 15 ms without a break.

| Idle, ms | Faults | Median | Worst | The last client has moved | |
|---|---|---|---|---|---|
| 64 standbys | 22 | 52 | 67 | 31 to 47 | |
| And gRPC's channelz off | 9 | 48 | 67 | 38 to 57 | Kept, though the gain is within the noise |
| 64 standbys, and word of an exit makes every cell look | 31 | 45 | 78 | 22 to 59 | |
| 16 standbys | 18 | 36 | 47 | 11 to 28 | |
| **16 standbys, and word of an exit** | 18 | 36 | **42** | 13 to 25 | Kept |

The column on clients is of each run's four worst faults, and so are the times that follow.

**Sixteen standbys** are enough while half of the pod lives. When one server in 48 is left, two clients in three must first connect, and move after 50 to 85 ms and not 20 to 35. That is still before the survivor is done,
but `lone-survivor` had 99.7% of its moves on time and not 99.8. A program that fears that fault more can set `standbys`.

**Word of an exit** is the first half of 50834ca, with one addition. Gossip goes to leaders, so a cell whose leader has exited heard nothing until a connection closed, which takes up to 15 ms when 25 processes are torn down at once.
The first leader to find an exit now tells every member of the next five cells. The last takeover then ends after 23 to 33 ms, and not 29 to 42. The median did not change.
The probes that a leader sends in trouble carry the same word to most cells, so the telling may matter only where those go to a dead leader alone. We did not time the two halves apart.

What is left is a chain with no slack: 5 ms to the verdict, 4 for the pre-vote, 3 for the grants, 5 to read and replay eight logs, 10 to write their last records again and choose the moves, and 6 to tell the clients.
To reach 30 in every fault, followers would have to keep their tables warm, which costs CPU in every calm epoch. Reading the log while the grants are on their way should gain 3 ms. Neither was built.

## The lone survivor: one core, and no one bottleneck

From 25 ms on the survivor's thread hardly rests. In a profile of 157 ms (busy), first touches of pages took about 28, waking memory hosts 23, choosing and applying 250,000 moves about 25, and encoding and decoding about 10. The rest is spread thin.
So whatever makes it start sooner only makes it busy sooner.

| Tried | Result | |
|---|---|---|
| A rescuer takes the groups 2.5 ms after it has seen the board, and not 7.5 (7c0276d), and the router no longer goes through all open queries at each verdict (cd47085) | Idle: median 140, worst 161, in 7 faults. In 14 later ones, 154 and 202 | Kept. The router's share fell from 7 ms to 3.5 |
| Huge pages for the heap, by `MALLOC_CONF=thp:always` | Idle: median 133, worst 172, against that 140 and 161 | No. It adds [8 MB to each server](default-timeout.md#the-lone-survivor) |
| The cells share one step's work, where each had its own allowance, and the process hands itself its answers without encoding them | Idle: median 142, worst 182, against that 154 and 202. The longest step of the worst faults fell from 12–33 ms to 8–19 | Kept, chiefly because short steps keep its beats on time |

**Taken together we cannot show a gain** over bd16248: two VMs differed by as much as any change did. The worst faults are those in which a tick comes near the end, so that most groups are failed over and then sealed too.
On VMs of 2 cores the same work takes several times as long, and we have no reason to think that these changes meet the aim there.

Only less work on that one thread would do. The groups could be taken over on several threads, or a record could name the dead and leave the moves to be derived, which would spare writing and sending them, though not choosing them. Both change the design, and neither was built.
