# One stream for a storage daemon

## The problem

To be a correct primary a daemon needed two clients, a table, `KeepAlive`, a `life`, and the rules about `early`, `renewed` and the highest epoch. In a separate review a small epoll daemon
ended up with 40 threads, and its idle link took 59 ms of CPU a second. Other languages had 2,000 lines to port.

## Options

**Who names a run.** With `KeepAlive` the daemon draws a `life`. A generator that nobody seeded, as in Go before 1.20, gives every run the same one, and they then resume each other's watches. So at first the process named the run.
A separate review showed the price: a first `hello` that was repeated began a second run, and the late one ended its own daemon or a newer one. So a `hello` has a nonce. It decides only which run goes on.
Two daemons with one nonce still share no token, since neither has the other's `resume`.

**What a break costs.** Events may be on their way when a stream breaks.

| Option | Why, or why not |
|---|---|
| Keep events until they are acknowledged, and send them again | The daemon must acknowledge and skip repeats, and a token may reach two programs that hold one `resume` |
| Send the whole state again, with the same tokens | Likewise, and a daemon would gain one token twice |
| **Go on only if both ends agree on all that was sent. Otherwise begin again with new tokens** | No event is ever sent twice. It costs a takeover of every shard, but only when a local stream breaks with news on its way |

**How a gain gets its set.** The process could ask each leader after a failover. That is one more round trip, and a query from every survivor to every group: half a million at 1,000 servers, past the fan-out caches.
So the set travels in the page. A leader makes a page of tenures from its page of shares, only for those who ask, and leaves changes of tags out. We did not build the first design.

**A slow daemon.** A watch queues up to 262,144 entries and is then ended. The stream has no queue. The process keeps each tenure's latest state, and what it last told the daemon, and writes the difference
when the last response has left.

**The library** is C++ behind a C header, on nghttp2, OpenSSL and protozero. The last is all headers, so a daemon needs no runtime of Protocol Buffers. The price is a list of field numbers, which the tests hold to the server's.

## Figures

All are from local pods on a 32-core VM with a load of 50 to 150 from other work, one run each. CPU time is from `schedstat` over 4 s, or from `perf` over one fault.

**An idle link,** in ms of CPU a second, with 16 servers, 80,000 shards and a C daemon on each. The main thread's figure is what the daemon adds.

| `ttl_ms` | Requests a second | Daemon | gRPC thread | Main thread | In all |
|---|---|---|---|---|---|
| 50, as first built | 80 | 3.8 | 4.1 | 0.5 | 8.4 |
| 50, with three requests in each, and a main thread that rests between beats | 60 | 2.4 | 2.5 | 2.2 | 7.1 |
| 50, when a prompt request also puts off the main thread's timer | 60 | 2.8 | 3.3 | 0.4 | **6.5** |
| The same with TLS | 60 | 3.9 | 4.4 | 0.6 | 8.9 |
| 150, which is the timeout that `init` chooses | 20 | 1.1 | 1.2 | 0.9 | **3.2** |

So the target of 5 is met at 150 ms, and missed at 50. Two programs that only sleep, write and read over loopback take 3.3 at 60 a second, which is the floor. Most of the daemon's share is its `send`.
To go lower at 50 ms, the daemon would have to say that it is well in shared memory.

**150,000 shards on each of 48 servers.** Every daemon had all of its tenures 0.65 to 1.3 s after they all started. A process grew by 21 to 30 MB. When one server went silent, each survivor was told of 3,200 gains and 9,600 new sets:

| How a process finds the sets that have a server | Its main thread's CPU, ms |
|---|---|
| A tree of (server, shard) | 14 |
| A list for each server, pruned when it is read | 11 |

Before both, it went through all tenures for each request, and that pass alone was a tenth of the whole pod's CPU. The gRPC thread and the daemon take 3 to 5 ms more each. Each of the six leaders spent about 14 ms on pages,
and 190 on the `OutOfSync` records as they then were, which is the next bottleneck.

## What is left

- A tenure costs the process 140 to 200 bytes. The last survivor of 5 million shards that any server may hold would need up to 1 GB.
- `LOST_ALL` comes with the first group that begins. A daemon whose process restarts while some group has no majority stops serving that group's shards, where a table kept them.
- A group's first listing is taken in one step, whatever its size.

## Wrong guesses

- **That "out of sync" should stand for as long as a server is dead.** That would save a daemon a line, and each failover a trip over loopback. But it would drop the dead server from a shard that the daemon has yet to take over,
  where that may be the only good copy. So the request names the last event that the daemon has seen. `kServeDropsUnseen` plants the other way.
- **That `LOST_ALL` belongs at the start of the new stream.** The old tokens are good until the seal that brings the new ones, so that would have added up to an epoch without service to every restart of a process.
