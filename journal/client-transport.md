# Each C++ client has its own poller

## The problem

`crash` took 59 to 66 ms after the redesign, and 34 to 45 before it, though its takeovers ended sooner. We traced single faults, with a timestamp at each hop in shared memory.
In one, the servers began to write failovers to their sockets at 13 ms, and no client read any before 25 ms. Others took 26 ms to notice that their own server's connection had closed.

gRPC's library has one poller for a whole program. By our reading it serves one socket and then hands over to another thread. The bench has eight clients, and each had gone from 16 standbys to all 48.
So 25 exits closed 200 connections, and everything else waited behind those. Clients whose servers lived took them for silent meanwhile, and their searches added to the queue.

## Options

Three faults of one seed each, on a busy machine:

| Option | The last client had moved, ms | |
|---|---|---|
| gRPC's default poller | 34, 9, 32 | |
| `GRPC_POLL_STRATEGY=poll` | 13, 13, 10 | It is a setting of the whole program, which a library must not change. The bench had set it for itself in large pods, which hid the problem there |
| Fewer standbys | Not run | A lone survivor is then [found late](client-failover.md#when-the-survivor-decides-at-the-timeout) |
| Standbys that all clients of a program share | Not built | A server tells callers and runs apart by their connections |
| **gRPC over nghttp2, on the client's own thread** | 9, 7, 5 | As [the daemon does](nghttp2.md) |

The bench's own CPU fell by a quarter or more at 48 servers. [Failover hops](failover-hops.md) has the quiet figures.

## The price

About 1,000 lines in `client/wire` are ours to keep, among them the check of a server's certificate. `Wire.*` and all other tests of the client run against servers of gRPC's library.
An address is only `host:port`, gRPC's environment variables no longer apply, and a client needs Linux 5.11, as the daemons do. Python still uses gRPC's library.
