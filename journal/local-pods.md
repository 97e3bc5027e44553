# Running many pods on one machine, and leaving nothing behind

Tests, the bench and people all start pods side by side, kill parts of them, restart those by hand,
and are themselves killed. Each choice here follows from that. The options not taken were ruled out
by what they cannot do, so they were not built.

## Ports that stay ours

A restarted program needs its old port, perhaps minutes later.

| Option | Why not |
|---|---|
| Bind port 0 and note the result | It is in the ephemeral range, where any outgoing connection may take it while the program is dead |
| Probe for a free run | Two `up`s find the same run, and a stopped pod's ports look free |
| A loopback address for each pod | No races at all, but tools and firewall rules expect 127.0.0.1 |
| **A claim, under one lock** | Chosen |

A pod records its run of ports in `/dev/shm/tenure-UID/`, beside its witnesses, which have the same
life: they must outlast `down`, but not the pod's directory. Each new pod sweeps up the claims of
those that are gone. Runs are given first-fit. A random start would make clashes between *users*
rarer, whose claims are apart, but a few dozen small pods would then leave no run of 4,000 for a pod
of 1,000 servers. So another user's pod can take a stopped pod's ports, and `up` then says so.

## Finding the programs

`down` must stop programs that someone else restarted. Pids in `pod.json` are stale by then, and may
have been reused. A lock file taken by each daemon misses one that was started a millisecond ago.
So `down` looks through `/proc` for the two daemons with a `--config` under the pod's directory, and
signals them through pidfds.

## Dying with the launcher

`PR_SET_PDEATHSIG` fires when the *thread* that started the child ends, and the bench restarts
programs from several. A thread in each daemon that watches its parent does nothing while the daemon
is paused, as half of them are during a `power` fault. Instead each program's standard input is a pipe
that only the launcher can write to, set up with `O_ASYNC` and `F_SETSIG` so that the kernel sends
SIGKILL when the last writer is gone. It needs no code in the daemons, and works on stopped ones.

## When epoch 1 ticks

Genesis is set after formatting, far enough ahead for all programs to be up. Otherwise epoch 1 gives
the shards to whichever processes came first. The first formula, 250 ms plus 2 ms a server plus 40 ms
a server per core, left these margins on a 32-core Xeon VM at a load average of 50 to 100:

| Pod | `up --detach` took | Last program up, before epoch 1 |
|---|---|---|
| 48 servers | 0.71 s | -0.01 s |
| 48 servers on 2 cores | 1.56 s | 0.75 s |
| 200 servers | 2.03 s | -0.26 s |

The part that does not shrink with cores was too small, since one thread starts all the programs. It
is now 300 ms and 3 ms a server.

## A surprise

After `down`, `kill -0` still found the programs. They were zombies: the init of that machine took
1.7 s to reap one. `down` now waits up to 3 s for orphans to be reaped.
