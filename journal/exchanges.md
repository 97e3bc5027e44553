# Every server watches its own shards

*The design stands. An exchange is now called a fan-out cache, and a cell's leader has taken its speaker's place ([early failover and one failure detector](failure-detector.md)).*

**Problem.** A storage server wants to know which shards it holds, gains and loses, so it watches with `primary` set.
Its candidates lie anywhere, so that is a watch of every group, and a watch asked each group's leader for each epoch. With
1,000 servers that is 125,000 pairs of processes and a million queries an epoch.

**Options.**

1. Ask the leaders, as before.
2. One level. The cells fall into slices, about √cells of them. Each slice has an exchange that asks its leaders once, and
   each server asks every exchange.
3. Two levels. Each server asks only its cell's speaker, and that asks the exchanges for all eight.

**Measured** in the simulator, for each server, over four calm epochs: `sim_test --gtest_filter='Exchanges.AServer*'`. Option 1
is what `Watches::is_for_exchange` does when it returns false, and option 2 what `Orders::exchange_of_cell` does when it
returns this process, so all three ran from one commit (e258a78). A connection is counted at the process that opens it.

| Servers | Option | Messages an epoch | Connections | Those of the busiest |
|---|---|---|---|---|
| 48 | Leaders: a small pod has no exchanges | 11.7 | 11.1 | 47 |
| 200 | Leaders | 57.2 | 46.8 | 199 |
| | One level | 18.2 | 10.8 | 199 |
| | **Two levels** | **4.4** | **3.1** | 36 |
| 1,000 | Leaders | not finished after 280 s, on a busy machine | | |
| | One level | 30.2 | 22.9 | 999 |
| | **Two levels** | **5.8** | **4.6** | 142 |

These include the hub's summaries, which were then too long for a datagram. Without them two levels take 3.2 messages at 200
servers and 4.7 at 1,000 (b31fcc6). One level more than doubles, and makes every server follow the hub to know which
exchanges live. With two, an ordinary server sends one message an epoch and receives one, and rests in between.

**Chosen: two levels**, in pods that have a hub. Smaller pods still ask their leaders, which are at most 12.

## An exchange is a cache

The first plan was a mirror: each exchange keeps its slice's table through an ordinary watch. We did not build it. A mass fault
kills half of the exchanges, and each successor would need the whole table, as of whichever epoch its slowest customer had
reached, at the worst moment. Instead the leader names each shard's former primary too. Then one epoch's changes stand by
themselves and never change, and an exchange has only to join orders for the same epoch and keep the answer for a second. It
needs no agreement and no handover. Two processes that both think they are the exchange cost a few messages.

- **Groups move on separately.** An order is an epoch and a bit for each group. It waits for all of them, but only a quarter of
  an epoch once some are in, so a group without a majority ends up in an order of its own.
- **"Newest" cannot be cached**, since it must not be older than anything reported before the watch began. Such orders are
  gathered, and each batch asks the leaders afresh for the number alone. The listing of that epoch is then shared like any other.
- **Silence means a cut**, because an exchange answers in time even if it has nothing. After a second of it the order goes to
  the next in line, and in the end to the process itself, which asks the leaders by any way that works. At first that took only
  six timeouts. On an overloaded machine a pod of 200 then had 59 connections a server, where one without watchers had 24.

When 101 of 200 simulated processes die, the slowest of the survivors' watchers has each epoch 0.1 to 0.2 ms after a watcher of
the leaders does. The simulator charges nothing for CPU.

## On real processes

`tenure bench scenarios/flat.toml` at 1,000 servers and 5,208,000 shards, on a 32-core Intel Xeon 2.6 GHz VM with little else
running, one run each. The first three runs missed nearly every epoch.

**Wrong guess: the empty epochs.** The API owes each watcher a `Settled` for every group, so five million a second in all, and the
servers' gRPC threads took 22% of the machine. The Node now folds the empty ones into a list, and the API encodes them without
building messages. The threads then took 20%. So we did not go on to add a shorter form to the API.

**The cause was in the bench.** gRPC lets one thread at a time read for all the clients in a program. Behind 1,000 streams, the
bench's other clients took their servers for dead, and pinged every server of the pod, which kept them behind. With a poller for
each client (`GRPC_POLL_STRATEGY=poll`) the gRPC threads took 6% before the load began, and no epoch was missed:

| 12 s, every server watching | |
|---|---|
| Missed epochs, violations | 0, 0 |
| Settle time at ordinary watchers, median and worst | 49, 72 ms |
| Until the last of the 1,000 servers' watchers has the epoch | 129, 165 ms |
| Cores, messages a second for each server, connections for each | 16.2, 68, 38 |

That run read the 1,000 streams on 4 threads. With 16, as now, the medians of the next run were 52 and 82 ms.

## What it does not do

- **A mass fault costs more with these watchers.** In 6 s of `thousand` with `server_watchers` (b31fcc6), every watcher got every
  epoch, but failover took 494 ms and 4 epochs were missed, and 7 more when the 501 processes came back, with 15,196 needless
  failovers. The run is too short to say how much of that the watchers caused. Half of the exchanges' connections have to be made
  anew, and every move is sent twice more.
- **A watch that is over 128 epochs behind asks the leaders** (fewer where epochs are short), since an exchange fetches one epoch at a time. After a longer
  outage of the whole pod, all watches that resume do so at once. Beginning again at the newest epoch avoids that.
- **The busiest server is not flat.** An exchange of a slice talks to every cell's speaker, as the hub does.
- A watch without `primary` is of the whole table, and still asks every leader.
