# etcd beside it

Anyone with this job would try etcd first, so the comparison is worth something only if etcd is given
every chance. `tenure bench FILE --system etcd` runs a scenario on Debian's etcd 3.4.23 with the same load,
faults, clock and checker. The code is in `src/lab/etcd`.

```
apt-get install etcd-server   # it also starts a service that is not needed
tools/sweep --picks 6         # 5 minutes; saves build/sweep/
cp build/sweep/sweep.txt journal/reports/ && make plots
```

Unless marked, figures are from a 32-core Intel Xeon 2.6 GHz VM with Debian 12, which was busy with other work.
All use the pod and load of `majority-dies`. The newest sweep is in
[journal/reports/sweep.txt](reports/sweep.txt).

## How etcd was helped

The obvious design puts proposals, liveness and reads all through etcd. We gave it only the one thing that
needs consensus: five transactions a second, and one for each failover.

| Need | The obvious way | What we built |
|---|---|---|
| Values | A key for each instance | A key for each group of 5,208 shards, with only the changes, all in one transaction per epoch |
| Liveness | Leases, which last a second at the least | Datagrams, with Tenure's heartbeat and timeout |
| Failover | At the next tick | At once, in a transaction of its own ([below](#failing-over-before-the-tick)) |
| Who seals | A second election, by lease or lock | The settler beside etcd's leader. One election, and no forwarded write |
| Fencing | | The transaction holds only if the seal before is still the newest |
| Proposals | A write each | Datagrams to the five settlers that could come to seal |
| Reads | Fetch the packed keys | One small linearizable read of the newest epoch, shared by all waiting reads; values come from the clients' copy |
| A member dies under a client | Time out, reconnect, watch again | Clients watch all five, and take the first to deliver |
| Disk | | In RAM, and intact even after a power cut |

So etcd does less than Tenure does. All of its clients share one copy of the whole history in the bench's
own process, whose CPU is not counted; Tenure's servers answer every read and proposal over gRPC. It has no
tokens and no injected delays, faults of memories leave it alone, and its files are not read back at the end.

## Failing over before the tick

Deciding a shard's next epoch as soon as its primary is dead needs nothing that only Tenure has. To leave etcd waiting for the tick
would have compared two ideas and called them two systems. So its settlers lost their roll call, and got the same rules: the lowest epoch above the shard's current one,
a waiting proposal wins, a server that is late gains nothing, and at most two failovers are unsettled. The checker holds them to the same promises.

Two rules are left out. A process that exits waits for its timeout like a silent one, so the sweep has only silent deaths. And a restart that is quicker than the timeout goes unnoticed.

These figures are from an otherwise idle 32-vCPU AMD EPYC VM, with a timeout of 56 ms. [journal/reports](reports) has both sweeps, under Tenure's commits.

| etcd's worst failover, while it had its majority | At the tick (beside 8304ad6) | At once (beside 975e4fa) |
|---|---|---|
| 1 to 12 dead | 213 ms | **74 ms** |
| 16 to 25 dead | 228 ms | **95 ms** |
| 1 to 12 dead, for a client that waits for the tick | 213 ms | 250 ms |

So **the gain belongs to the idea, and etcd had it first:** Tenure at 975e4fa took 208 and 238 ms. It also pays the same price, in the last row.
What is left after the timeout grows with the dead, from under 10 ms for one to 39 for 25. One settler chooses for all 250,000 shards, and one transaction carries them. We did not measure
how that time divides, and a settler with several threads might save some of it.

**The election timeout** used not to matter, since any election was over before the next tick. Now it must be over by the time that the dead are found. etcd's leader was silenced 13 times in each of
[three runs](reports/etcd-elections.txt):

| Election timeout | Worst failover | Worst settle | Cores |
|---|---|---|---|
| 19 ms | 68 ms | 30 ms | 2.2 |
| **28 ms**, half of the timeout: chosen | 63 ms | 36 ms | 2.0 |
| 42 ms, three quarters, as before | 73 ms | 72 ms | 2.0 |

Holding etcd to 1, 2 or 4 threads gained nothing that rose above the noise.

## The first results, when both waited for the tick

**No raw report of this sweep was kept.** Commit de6be52, `tools/sweep --picks 6`, run once on an otherwise idle 32-core AMD EPYC VM with Debian 12.
The dead return after 700 ms. No run had a violation. [A later sweep](reports/sweep-8304ad6.txt) gave the same picture,
but that etcd no longer won on memory or on the slowest calm epochs.

| | Tenure | etcd, packed | etcd, a key per instance |
|---|---|---|---|
| No fault: CPU | 3.1 cores | **1.9** | 10.0 |
| No fault: memory | 1,311 MB | **1,238** | 13,046 |
| No fault: settle time, p50 and p99 | **5.1**, 10.6 ms | 7.4, **9.0** | 3,313, 4,876: every epoch missed |
| 1 to 12 dead, 24 faults: worst failover | 211 ms | 218 ms | |
| 16 to 25 dead, 18 faults: worst failover | **212 ms** | 230 ms in 14; in 4, none until the dead returned | |
| 30 to 47 dead, 30 faults: worst failover | **274 ms** | 132 ms in 2; in 28, none until the dead returned | |
| Missed epochs, of 600 | **1** | 138 | |

Tenure's missed epoch came with 47 dead, when one process must take over every group. We did not trace it.

The chance that a pick takes etcd's majority is 3% with 8 dead, 20% with 16, 54% with 25 and 89% with 35.
Here it did in 0, 1, 2 and 5 faults of 6.

With a key for each instance, etcd kept up with 10,000 shards (3.4 cores). On the busy Xeon it did not with
20,000. Its ten watches, five by settlers and five by clients, are part of that cost.

## Where etcd wins

- **CPU:** 60% of Tenure's at this load, though with its clients doing part of the work.
- **While 3 of its 5 members live, it fails over about as fast as the timeout allows.**
  Nothing in Tenure's design helps against one dead process, or one dead rack.
- **If its members do not share the pod's fate, it does not stall at all.** Here a server's process takes its
  member with it, while Tenure's memory hosts stay up. That is the premise of the job: memory outlives its
  process. Put etcd on five machines with their own power, and this comparison is a draw on failover.
- **When whole servers die, memories included, neither is safe.** With 25 dead at random, etcd loses
  everything 54% of the time and nothing otherwise. Tenure loses about half of its groups nearly every time.
- It has had a decade in production, and needs no RDMA.

Tenure wins when most *processes* die and memories do not. With no fault its median epoch settles sooner, and
it has no single leader through which every change must pass.

## What went wrong on the way

- **Our settler made etcd look bad.** One run stalled for 9 s after a leader's death. A restarted settler
  made calls that fail at once on an unconnected gRPC channel, and such a channel goes on connecting only
  while a call waits on it, or else every five seconds. If its member won the election meanwhile, nobody
  sealed. That is inferred, not traced; but with calls that wait, 52 deaths of the leader had no stall.
- **The first sweep measured the epoch, not the systems.** Twelve sizes of fault, each 17 ms later in the epoch
  than the last, came round to nearly the same moment every time, so etcd seemed to fail over *faster* the
  more died: 211 ms with 1, 123 ms with 25. Now every size meets the same moments.
