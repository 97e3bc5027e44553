# A crowd at the last process

## The problem

When all other processes die, every client of the pod arrives at the last one, while it takes over every group and moves every shard. [Shared watches](shared-watches.md) had
made room for them, but nobody had timed the arrival. The figure to meet: 5,000 filtered watches and 200 of everything, all current within 2 s.

`benchmarks/last_process.cc` stops 47 of 48 processes, and at that moment begins the watches from 16 programs, each over a connection of its own. One filter in 48 is the survivor's, so
about 300 watchers get all 250,000 shards up to three times: as a table, as failovers and as the next epoch. That is 75 to 90 million entries. With `--connected` the connections are open
beforehand, as the libraries' are.

## What it showed

The guess was the feeds, on the process's main thread. They were not it: that thread used under half of what the gRPC thread did, in every run.

| On the gRPC thread | Change |
|---|---|
| A turn hands an epoch to thousands of watchers, and so lasts tens of milliseconds. It accepted 16 connections, and gave newcomers and long responses half a millisecond each | They get as long as the urgent work took, and a turn accepts 128 |
| A fifth of its time went on encoding, much of it for empty `Settled`s, 48 for each watcher in each epoch | Those are written without building a message |
| Accepting faster was a mistake by itself. Up to 2,051 newcomers were closed as the oldest strangers, between their greeting and their first call | A stranger has 250 ms before it gives way. Meanwhile newcomers wait in the kernel's queue |

Most of what is left is the kernel's: one `send` for each watcher in each epoch. More gRPC threads would share that out. That was not built at first.

## Figures

All are from a 32-core VM on which other work was running, and the clients share it. They follow its load more than anything else.

| Load | Connections | Runs | Before, s | After, s |
|---|---|---|---|---|
| 50 to 110, old and new in turn | Open | 5 | 1.7 to 8.4 | 1.9 to 6.3 |
| | New | 5 | 4.2 to over 20 | 3.5 to 11.2 |
| 38 to 55 | Open | 4 | | 0.8 to 1.9 |
| | New | 5 | | 1.6 to 1.8 |
| 15 to 18, and only here with the 250 ms for strangers | Open | 3 | | 0.9, 1.0, 1.9 |
| | New | 3 | | 1.6, 2.1, 2.5 |

So the figure is met with open connections where the machine has some room, and is missed by up to half a second with new ones. In those last runs half of the watchers were current within 0.9 s,
no stream was ended, and the gRPC thread was busy for over nine tenths of the time. The runs in turn are too noisy to prove a gain.

## The second look

An idle machine was no better: 2.5 to 3.7 s with new connections, and 1.8 to 9.2 s with open ones. The gRPC thread stayed fully busy even after all were current. Over half of its time was in `send`,
and nearly half of that in waking the client. So one epoch for 5,200 watchers took about an epoch, and whoever was behind had almost nothing left to catch up with.

The trials were on the busy VM, with new connections. Before them a run there took 4.8 and 6.3 s.

| Option | All current, s | Verdict |
|---|---|---|
| **Poll again after a long turn.** A poll reports 256 sockets, and a newcomer needs three polls | 2.9 to 6.2 | Kept. It could not be enough by itself |
| Turn off the pings by which gRPC's clients size their windows. Each costs the process a read and a second write | 1.7, 2.0 | No. Without them gRPC 1.51 gives a connection a window of 64 KiB and not 4 MiB, so a large failover would take many round trips. Nor would it help other clients than ours |
| Send the answer to such a ping with the next epoch (6bdfe3f) | 2.0, 2.1, 4.1 | Removed. The thread was still fully busy, and a late answer misleads a client about its link |
| **Share the writes out among four threads** (5368ddc) | 1.7, and 4.4 at a load of 70 | Chosen |
| Several gRPC loops | | Not built. Budgets, encodings and the strangers' queue would all have to be shared |

The loop gathers up to 256 writes, starts three threads, takes part itself, and waits for the last write. So no state is shared while anything else runs, and TLS is shared out too. A process with fewer than 256 clients writes as before.

| On an idle 32-core AMD EPYC VM ([report](reports/last-process.txt)) | Before, five runs | After, three runs |
|---|---|---|
| New connections | 2.5 to 3.7 s | 1.6, 1.7, 1.9 s |
| Open connections | 1.8 to 9.2 s | 1.0, 1.0, 1.5 s |

The figure is met, with little to spare for new connections. Of those, 150 to 250 still end once and begin again, probably as the oldest strangers.
