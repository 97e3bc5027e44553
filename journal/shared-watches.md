# Watches share what they fetch

## The problem

A read token opened 250 ordinary watches of a pod of 3 servers and 42,000 shards, with a timeout of 56 ms. A healthy server
lost all its 14,000 shards. Each watch asked each leader for a whole table, watches were exempt from admission, and a leader
answered all that it held in one step. So it built 250 tables between two beats.

The step did have a limit, `effort`, but it was looked at only between groups, and an answer to a watch counted 16 whatever its size.
Reads had the same hole: a leader would answer 4 million entries in one turn.

## Options

| Option | Verdict |
|---|---|
| Refuse whole tables beyond an allowance, as reads are refused | No. After a mass fault every client begins a watch at the last process, and those are the ones that would be refused |
| Only answer a slice in each step | Needed, but the work stays: 200 watches of 250,000 shards are 50 million entries for the leaders, and 5,000 filtered ones go through the table 5,000 times |
| Send every watch through an exchange in its own process | An exchange waits up to half a timeout for slow groups, fetches one epoch at a time, and encodes a delivery for each order |
| **A cache of topics in each process, and slices at the leader** | Chosen |

None but the last was built.

## What was built

- A **feed** is one topic (an epoch's changes, or its whole table) as one process has it. It is fetched once, kept for an epoch and a timeout,
  and handed to each watch as a shared pointer. "The newest" cannot be shared with a watch that begins later, so it is a separate, tiny
  question, followed by one for that epoch's table.
- While all of a process's watches have one filter, the leader applies it. With more, the process takes everything, with each shard's previous
  primary, and sorts it by primary once.
- Coming epochs limit themselves: there is one every tick. Anything else is **rationed** to 4 open questions for each group. The ration is by
  group, so that one without a majority holds up no other, and a question that is refused gives up its place.
- No rationed question is asked while over half a million entries wait for gRPC's thread. Without that, 399 watches of old tables took
  1.1 GiB while that thread was stopped, and with it they take about 0.2 GiB. Pausing the watches would not do, since each has asked for its
  first table already, and ending them would punish clients for the server's own delay.
- Watches take turns, and a step has room for about 500 turns.
- A leader counts the entries that it goes through, and serves four queues a slice at a time: watchers of the newest changes, proposers,
  readers, and whole tables.

The limit on watches rose from 256 to 8,192. `GreedyReaders` in `tests/sim` holds each guard, in bytes that leaders send, and
`PlantedGreed` shows that it fails without.

## Other greeds

`benchmarks/greedy_clients.py` (last in d925a2c) sets each of nine on the leader of 8 servers and 250,000 shards, with a timeout of 56 ms. In one run on a
busy 32-core VM none of them moved a shard. Another client's pings to that server, in ms:

| Greed | Median | Slowest | The process's RAM, MiB |
|---|---|---|---|
| None | 0.4 | 3 | 36 |
| 250 watches of everything | 0.4 | 5 | 42 |
| 5,000 filtered watches | 1.1 | 17 | 76 |
| 2,000 watches of old epochs | 1.7 | 220 | 214 |
| 64 reads of 60,000 shards | 0.4 | 57 | 58 |
| 8,000 proposals far ahead | 0.3 | 33 | 55 |
| 8,000 calls of `Status` | **305** | 507 | 44 |
| Logs, candidates or metrics | 0.4 at most | 10 | 38 |

So a token can still make one server slow for other clients, who then move to another. It cannot make it lose a shard.
