# One stream for a storage daemon

## The problem

To be a correct primary a daemon needed two clients, a table, `KeepAlive`, a `life`, and the rules about `early`, `renewed` and the highest epoch. In a separate review a small epoll daemon
ended up with 40 threads, and its idle link took 59 ms of CPU a second. Other languages had 2,000 lines to port.

## Options

**Who names a run.** With `KeepAlive` the daemon draws a `life`. A generator that nobody seeded, as in Go before 1.20, gives every run the same one, and they then resume each other's watches. So the process names the run.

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

## Wrong guesses

- **That "out of sync" should stand for as long as a server is dead.** That would save a daemon a line, and each failover a trip over loopback. But it would drop the dead server from a shard that the daemon has yet to take over,
  where that may be the only good copy. So the request names the last event that the daemon has seen. `kServeDropsUnseen` plants the other way.
- **That `LOST_ALL` belongs at the start of the new stream.** The old tokens are good until the seal that brings the new ones, so that would have added up to an epoch without service to every restart of a process.
