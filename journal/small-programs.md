# Two thousand small programs

*Superseded by [libraries as Debian ships them](debian-libraries.md), which undid all of this but the launcher.*

Figures are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12. Those of a whole pod are from
`tenure bench scenarios/thousand.toml --seconds 17` with little else running. Those of a lone pair are from one process and
one memory host that were given that pod's `pod.toml`, on a busy machine: `/proc/PID/smaps` after a second, and the median CPU
time until a program says that it is ready. Times varied by a quarter.

## The problem

A pod of 1,000 servers took 27.4 GB by the sum of its resident sets, and we wanted 24. Three quarters of that were pages of
code, which the machine holds once but which count in every program. And 501 processes that start together took the cores from
those that were settling epochs. Both had one cause: 41 shared libraries, each mapped and relocated at every start.

## Steps

| | Lone process | Lone memory host | CPU to start a process | Whole pod |
|---|---|---|---|---|
| At first, with jemalloc | 20.3 MB | 8.1 MB | 15 to 18 ms | 27.4 GB before jemalloc |
| Only the C library and OpenSSL shared; gRPC's list of parts cut; ports checked more cheaply (7855470) | 15.3 | 5.7 | 8.4 to 10.5 | 21.8 |
| OpenSSL linked in; no event engine until it is used (39bc60d) | 14.9 | 5.6 | 6.9 to 8.7 | 21.1 |

- **Archives for shared libraries** (`src/server/compact`). Debian has none of {fmt}, spdlog or toml++, so they are compiled from their
  headers, once. One shared C++ library brings the shared libstdc++ back, and 1.7 MB with it, so a test lists what the daemons load.
  That is also why the metrics page is now written by hand: prometheus-cpp comes only shared. `promtool` and Prometheus still read it in the tests.
- **OpenSSL** saved 0.6 MB. The price is that an update of it needs a new build, as one of gRPC did already. `make dist` always carried its own copy.
- **gRPC's list of parts** is ours (`grpc_plugins.cc`): no resolvers, balancers or xDS. It uses private names, so it applies to 1.51 alone.
- **The event engine** has three threads that a server never uses. Without them there are 8, not 11, and one timer less wakes an idle
  process. In the pod, killing 501 processes took 2.2 s of CPU, against 2.9. Half of that had been the kernel's lock on its list of tasks.
- **The launcher** starts each program from a thread that has let go of its descriptors. With 10,000 open, starting `/bin/true` takes 0.9 ms
  and not 2.8. In the pod, 501 starts cost the launcher 0.3 s, against 0.9.

The C library stays shared, for name look-ups and for tools that preload. The sanitizers' builds are linked as before.

## What did not help

| Tried | Result |
|---|---|
| Packed relocations | mold 1.10 writes them without the version tag that glibc demands, and the program does not start |
| `--icf=all` for `--icf=safe` | No difference beyond the noise |
| jemalloc with one arena, no thread cache, `retain:false` or `cache_oblivious:false` | At most 0.35 MB, for the first two together. Not worth a lock on every allocation |
| jemalloc giving pages back at once | 0.3 to 0.7 MB less, and 250 more page faults at each start |
| Leaving the event engine out of gRPC's list | It starts, and crashes on its first connection. Hence an engine that is made late |

We had guessed that xDS was most of gRPC's code, and that cutting it would be the large gain. The process still has 6.7 MB of code
resident, in which gRPC and Protocol Buffers are half: their archives have one section for each file, so the linker can drop little.

## What is left

Reading `pod.toml` is now the largest part of a start, 2.5 ms for 1,000 servers, and two thirds of it is inside toml++.
A cheaper start did not by itself keep the epochs while 501 processes came back: three runs missed 4, 9 and 5 epochs of 85.
