# Serving gRPC from a thousand processes on one machine

*Superseded by [gRPC over nghttp2](nghttp2.md): the daemon no longer uses gRPC's library.*

Figures are from a 32-core Intel Xeon 2.6 GHz VM with Debian 12 and gRPC 1.51. It was busy with other
work throughout, so differences under about 15% mean nothing. Unless said otherwise they come from
`build/benchmarks/api_cost` (last in d925a2c), which sends a real process 500 Pings a second. At that rate caches are
cold and every call wakes every thread, as in a pod of 48 servers that shares its reads.

## The problem

An empty gRPC server with the library's own health and reflection services had **53 threads** and
took 33 ms to start and exit. A thousand of those would be 53,000 threads. And each call must cross
to the Node's thread and back, so wake-ups count as much as instructions.

## Callback API or completion queue

Both were built, each answering by way of a second thread (`callback_ping`, in commit f1530e8).
Three runs of each, with gRPC told that there is one core (see below):

| | CPU per call | Wake-ups per call | p50 | p99 |
|---|---|---|---|---|
| Callback API | 467 to 527 µs | 6.1 | 535 to 620 µs | 1.0 to 1.1 ms |
| One completion queue | 321 to 339 µs | 3.0 | 601 to 667 µs | 1.1 ms |

The queue takes a third less CPU and half the wake-ups, and is no quicker: in two of the three pairs
it was a little slower. CPU is what a crowded machine lacks, so the queue won. It has a second merit:
a reply leaves the Node's thread as a plain struct, and is turned into bytes on the queue's thread.

It is used through gRPC's *generic* service, where calls arrive unparsed. So one place checks the
token before a byte of the request is parsed, and a malformed request gets `INVALID_ARGUMENT`. The
price is our own health and reflection, about 100 lines. The library's bring back the callback
server's 16 threads, and the synchronous server.

In `tenure bench scenarios/steady.toml --seconds 10`, by the kernel's count for each thread over 5 s,
the gRPC threads of all 48 processes took 0.35 cores, the Nodes 2.2 and the memory hosts 1.1.

## Threads

gRPC sizes its pools by the machine's cores and has no setting for it, so the daemon defines
`gpr_cpu_num_cores` itself. That takes a process from **41 threads to 11**. CPU per call did not
change measurably (228 to 237 µs without, 225 to 276 µs with). In a pod of 200 servers a process then
has a proportional set size of 2.5 MB just after starting, and a memory host 1.8 MB.

Four are left now, and [a mass restart](mass-restart.md) is why.

## Starting

| | From exec until serving | CPU per call |
|---|---|---|
| At first | 46 to 51 ms | 278 to 316 µs |
| gRPC linked statically: 14 shared libraries, not 62 | 31 to 36 ms | 229 to 258 µs |
| And the table of descriptors grown before the first thread (d9bee03) | 12 to 16 ms | |

The second step was a surprise, found with `strace -r`. The fabric grows the table at its start, so
as not to wait for it during a failover. But the log's thread had already been started, and in a
program with two threads the kernel waits for an RCU grace period to grow it. The second row was a trial with
Abseil static too; the build keeps that shared.

## Wrong guesses

- **Abseil's deadlock detector**, which Debian leaves on, looked like the reason for 300 µs a call.
  It was 1.5% of the profile, and turning it off changed nothing measurable (316 to 355 µs, against
  320 to 321). The profile is flat: 39% kernel, the rest cold caches all over gRPC. At 5,000 calls a
  second a call costs 136 µs. The detector stays off only because it is a lock that the Node's thread
  would share with gRPC's.
- **gRPC's deadline timers** were expected to cost a wake-up a call. With them: 233 to 273 µs.
  Without: 225 to 276 µs. They are on again.

## What TLS costs

`api_cost tls`: 305 to 375 µs a call against 225 to 276, and a start of 20 to 25 ms against 12 to 16.
An earlier pair of runs showed no difference at all (310 to 334 µs against 343 to 362), so it is at
most a third, and near the noise. Tokens cannot be turned off, so their cost was not measured apart:
it is one constant-time comparison.

## What the library does not bound

Both were found by `tests/server/test_limits.py`, and are now held by it.

- It buffers a whole message before it looks at the limit on size. A stranger's 400 MiB health check
  took a process to 417 MiB. A resource quota of 128 MiB ends such calls. It ends *some* call that
  holds memory, not always the guilty one, so clients must retry, as they do anyway.
- It accepts connections until descriptors run out, which starves the fabric; and further connections
  then timed out. The process now accepts for it, and turns clients away at half of the table.

## HTTP

cpp-httplib would have been shorter, but it gives each connection a thread of a fixed pool, so a few
idle connections would silence `/livez`. Beast serves all of them from one thread. That was reasoned,
not measured.
