# Rings against TCP

The model prices a memory operation at 2 µs and a message at 20 µs. Over TCP on loopback the first
took 83 µs, so the injected costs meant nothing, and neither did the difference between the two. We
built rings in shared memory for programs on one machine, and kept both carriers: they pass the same
tests, and `transport = "tcp"` under `[fabric]` chooses.

All figures are from a 32-core Intel Xeon 2.6 GHz VM, Debian 12, which was never idle.

## The fabric alone

`fabric_benchmark rounds` (last in d925a2c) writes 64 bytes to five memories every 100 µs. The load average was 3.

| Median, µs | Rings, spinning | Rings, `--never-spin` | `--tcp` |
|---|---|---|---|
| A memory operation, with its floor of 2 | 2.2 | 83 | 83 |
| From the first post to a majority | 2.9 | 85 | 103 |

So the gain in latency is all from spinning. Rings only make spinning possible. Without it they save
CPU: `fabric_benchmark heartbeats` for 48 servers took 1.17 cores over rings and 1.96 over TCP.

## A whole pod

`chrt -r 1 tenure bench scenarios/NAME.toml`, for 4 and 8 seconds, one run each. Other work had about
100 threads runnable, and the real-time class keeps that off the pod's cores, but not out of their
caches. There was no violation and no missed epoch.

| `one-decision`, medians | Rings | TCP | Aim |
|---|---|---|---|
| Memory operation | 4.2 µs | 154 µs | 2 to 3: **missed** |
| Message | 20.2 µs | 64 µs | 20 to 25: met |
| Commit | 10.6 µs | 211 µs | 5: **missed** |
| CPU | 8.7 cores | 4.0 cores | |

| `steady` | Rings | TCP |
|---|---|---|
| Settle, median and p99 | 2.5 and 10.4 ms | 2.7 and 5.4 ms |
| Commit, median | 664 µs | 860 µs |
| CPU | 4.3 cores | 4.0 cores |
| Resident memory | 1,306 MB | 1,273 MB |

We expected rings to make `steady` cheaper, as they did the bare heartbeats. These runs do not show
it: at 48 servers nobody spins, and the two cannot be told apart. Rings are the default because they
are the only way to get near the model's costs where there are cores to spare. They do nothing for
the failover time, which timeouts and the tick decide.

## Where a commit's 10 µs go

From temporary timers in a run whose median commit was 9.1 µs. Each is a median, so they do not add
up exactly.

| Part | µs |
|---|---|
| From the leader's choosing a record to its first post: five buffers, and the rest of the step | 3.4 |
| Each post: encoding and copying into the ring. The third host has to wait for two of them | 0.4 |
| From the start of a post until the host has the request | 0.8 |
| The host: decoding, the guard, the witness, and the reply | 0.8 |
| Back, while the leader is still posting or handling earlier replies | 1.6 |
| From delivering the replies to counting a majority | 1.4 |

`commit_us` includes the first and last rows, which are half of it and not the fabric's. To reach
5 µs the leader would have to build a record's head once instead of five times, and post it before
the rest of its step. (Since then the first row has been taken out of `commit_us`: see
[hot-paths.md](hot-paths.md).)

| Tried | Result |
|---|---|
| Write a chunk's first cache line last, since the reader keeps taking it back, and prefetch the rest when reading | Majority for 300 bytes, median of five runs: 5.2 to 4.0 µs. Kept (2847b3f) |
| Append a long varint in one call | First row above: 4.8 and 4.4 to 3.4 and 3.6 µs. Kept (5626e91) |
| `pause` in the spin | 4.0 to 3.9 µs, within the noise. Dropped |
| mimalloc | Commit 11.4 and 9.9 µs against 9.1 and 10.6, and 20 MB more for ten programs. Dropped |

## Spinning on a busy machine

Counting the pod's own programs against the cores is not enough, since others may want them too. At
first a spinner that was preempted stopped for 20 ms. With some 160 threads runnable and no real-time
class, `one-decision` then had commits four to five times slower over rings than over TCP, and missed
epochs. Now the pause grows fourfold, up to 2 s, for as long as it keeps happening.

| `fabric_benchmark rounds` under that load, three runs | p99 of a majority, ms |
|---|---|
| A fixed pause | 2.9, 3.2, 3.9 |
| A growing pause | 1.1, 0.6, 0.7 |
| Never spinning | 0.8, 0.9, 0.6 |

Three pairs of `one-decision` runs then had the same median commit on both carriers, 0.3 to 0.5 ms,
and missed nothing. One of two earlier runs with the growing pause still missed epochs: a machine
with four times as much work as cores can starve a pod whether it spins or not.

## Choices in the rings

- **A stream of bytes, not slots.** The same framing then serves both carriers, and a 65 MiB frame
  passes through a ring of 256 KiB.
- **Start again when empty.** A ring that merely wraps touches all of its pages in time: 4 GB for the
  8,000 memory links of 1,000 servers. Ours goes back to its start whenever the reader has caught up,
  so it touches only what its largest burst needs.
- **A bell and a flag for each link.** One flag for a whole program would save system calls, but a
  peer that was paused between clearing it and ringing would make everybody else's frames wait.
