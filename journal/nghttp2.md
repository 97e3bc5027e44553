# gRPC over nghttp2

## The problem

With no token and one connection, a stranger filled a process's memory or stopped its API, with or without TLS. Both attacks are
well known: streams that are reset as fast as they open (CVE-2023-44487), and a header that never ends. Debian 12's gRPC 1.51 has a
cure for neither. We had taken its resource quota to cover all that it holds, but in these floods it did not.

## Options

| Option | Verdict |
|---|---|
| A newer gRPC, built by us | No. We would have to follow its security updates ourselves, and its build is longer than all of ours |
| A proxy in front, such as nginx | No. It is a third daemon on each server, and a hop on the path of every failover |
| Limits in front of gRPC, in the process | To see frames it must end TLS and parse HTTP/2, which is most of a server. Then gRPC parses them again, and still holds what it likes |
| **Serve over Debian's nghttp2** | Chosen. Debian maintains it, it does no I/O, and it holds only what we let in |

Only the last was built. It was a smaller step than it looks: the daemon already used gRPC's generic service, with its own token check,
health and reflection. What gRPC adds to HTTP/2 is a prefix of five bytes, a timeout and trailers (`rpc.cc`). Clients still use gRPC's library.

Gone with the library are our overrides of its private symbols (its list of parts, its event engine, its count of cores, its spare threads),
and the thread that waited for slow readers.

## The limits

- A connection is a **stranger's** until a call on it has proved a role. Strangers share one queue with a slice of each turn, each may move
  a megabyte a second, and one that does not read is closed.
- Whenever places run out, **the oldest stranger gives way**, and not the newcomer. Refusing newcomers, as we did, let idle connections lock everyone out.
- nghttp2's callbacks only take notes. A stream that is reset as it opens reaches no handler.
- All bytes that wait for clients are counted together. Over 128 MiB, the call that has waited longest ends.
- `/livez` and `/readyz` pass through this thread, so they fail when it does.

[deploy.md](../docs/deploy.md#limits-of-one-process) has the numbers, and `tests/server/test_floods.py` has nine floods.

## Figures

One connection for 5 s against a pod of 3 servers, on a busy 32-core VM with Debian 12:

| Flood | gRPC 1.51: most RAM, and another client's read | nghttp2 |
|---|---|---|
| Rapid reset | 1,215 MiB, answered | 10 MiB, answered |
| Endless header | 290 MiB, failed | 9 MiB, answered |
| Pings | 13 MiB, answered | 10 MiB, answered |

On an idle machine the first had reached 3.8 GB.

## Two things that a stock client does

- **It cancels calls by the thousand** when a pod is slow. nghttp2's own defence ends a connection after 1,000 resets, and its watches with it.
  So that defence is off. Here a reset stream holds nothing that is not counted, and a stranger's resets are bounded by its megabyte.
- **It resets streams that it never opened,** if a call is cancelled before it has left. HTTP/2 forbids that, and nghttp2 ends the
  connection. `idle_frames.cc` drops those frames before nghttp2 sees them.

## The price

About 900 lines are ours to keep, in the place that faces strangers. Requests cannot be compressed, as before.

## The limits in full

These are the limits of one process in 0.4.0. [The manual](../docs/deploy.md#limits-of-one-process) has those that a sound client can meet.

| What | Limit | Beyond it |
|---|---|---|
| Entries in a request | 262,144 | `INVALID_ARGUMENT`. Fields that the server does not know count as entries |
| Bytes in a request | 16 MiB, not compressed; 64 KiB for a method that takes no lists | `RESOURCE_EXHAUSTED` |
| Parsed or encoded on gRPC's thread | a request of 256 KiB; 16,384 lists of candidates in an answer | it waits for a second thread, at which roles take turns, then the addresses of each, and then their connections |
| Reading and parsing, in one turn of gRPC's thread | 64 KiB of a connection, and 4 ms for all | the rest waits, and takes turns likewise. So a call waits behind many connections only if they have its role and its address |
| Open calls with a token | 32,768, and as many again of `KeepAlive` | `RESOURCE_EXHAUSTED`, for whoever has the most |
| Calls waiting for an answer | 8,192, with 4 million entries. A list of candidates counts as 4, and each group that may be asked as 16 | `RESOURCE_EXHAUSTED`; or a call of whoever has the most is `UNAVAILABLE` |
| Proposals and reads in an epoch | [what leaves its seals on time](../docs/api.md#overload) | `RESOURCE_EXHAUSTED`, or `UNAVAILABLE` entries |
| Working without catching up | a timeout, or 200 ms on gRPC's thread | calls about shards are `RESOURCE_EXHAUSTED`, but for those of [modest callers](../docs/api.md#overload) |
| Watches | 8,192 | `RESOURCE_EXHAUSTED`, for whoever has the most. One that resumes at over 8 different epochs counts as an eighth for each, and a C++ table of all shards as an eighth for each group |
| A watcher that takes nothing while more waits | 10 s | `RESOURCE_EXHAUSTED`, after what was already sent |
| Requests and responses that wait for their clients | 128 MiB in all | in the role that has the most, the calls that have waited longest are `RESOURCE_EXHAUSTED` |
| Metadata of a call | 8 KiB | the connection is closed |
| `SETTINGS` frames on a connection | a million a second, divided by the most calls that it has had open. Priorities are ignored | the connection is closed |
| gRPC connections | half of the limit on open files, and 16,384 | a stranger's is closed, or else the oldest of the role, and then of the address, that has the most. Those that have called `KeepAlive` go last |
| Connections of strangers, on which no call has proved a role | 8,192 that wait to be heard, and 2,048 that have been | one from the address that has the most is closed: the oldest, or the newest while the oldest is being heard |
| One stranger's connection, after its first 12 turns or 8 KiB | 1 MB a second, and a tenth of the time | it waits. Addresses take turns, and every other turn of an address is a newcomer's |
| Bytes that wait on a stranger's connection | 24 KiB | it is closed, as is one that does not read |
| A stranger's calls that are refused or cancelled | 64 on a connection | `GOAWAY`, and it is closed a second later |
| Open calls without a token | 8 on a connection | `RESOURCE_EXHAUSTED` |
| HTTP connections | 256. From 32 on, each gets one answer | the oldest from the address that has the most is closed |

Until it has shown a token or a certificate, a client differs from a stranger only by its address. So one that shares its address with a flood of
TLS handshakes may have to try again, and `/readyz` then says 503. It gets in only by luck if they are over 8,192 at once, or are renewed faster than a process can answer. Such a flood at the HTTP port makes every probe wait for seconds.

One connection may have all of a server's calls or watches while nobody else wants any. When they run out, a newcomer gets in if another role, or
another address of its role, or another connection of its address, holds more than it would. Then the newest calls of the greediest connection there give way. Connections that are alike in all this take turns:
one that has nothing, and asks for at most a 64th of the whole, gets the place of the one that has had its own longest, if that is a second or more. All of HTTP counts as one reader's connection.
