# Two runs, one token

## The problem

A restart is a death, so that two lives of a server never share a token. The leader does renew them, but reading the rule against the code showed three ways round it.

1. The new run's watch begins with the newest `Settled`, which may come before the renewal. The old run may have taken that very epoch.
2. A watch that begins is sent every unsettled `Failover`, also one that the old run has acted on.
3. A storage daemon that has only hung still has its watch. When it wakes it is sent the renewal, and takes the new run's token.

## The options

| Option | Verdict |
|---|---|
| Hold back the first `Settled` of every watch whose `primary` has restarted | No. A watch that begins is owed the newest epoch and the unsettled failovers, and most are onlookers'. It does nothing about the third way, nor about a daemon that watches before it calls `KeepAlive`, when nobody knows that it is new |
| Send such a watch the renewal first, and the older news after it | No. It costs no time and keeps to the API, but each `Settled` and `Failover` would have to carry incarnations through the shared feeds and the fan-out caches. It leaves the same two holes |
| Let each library ignore what it is told up to some epoch | No. The epoch has to come from a leader anyway, the rule would be written once in each language, and the old run cannot know that it is old |
| **The watch names its run. The process ends the last run's watches, and then begins this one above all that is in force** | Chosen |

Only the last was built. Its argument is local: all that the old run heard was decided before its watch ended, and the leader is asked after that.
It needs neither incarnations nor the order of `Watch` and `KeepAlive`, and any client has it by setting one field.

A process forgets the runs when it restarts. An old run that resumed there would be sent epochs that its successor had. So a run that the process
has not seen begin has to begin again. A table then takes new tokens even if it has missed no epoch, since it may have missed a failover of the first.

## The price

A new run's table fills at the next tick, and not at once. If its own renewal has already taken that epoch, it fills at the tick after: 400 ms at the worst.
That delays a write only where the server keeps or gains shards in that time, so after a restart within the timeout, or when it has the only copy.
A watch that runs on is not touched, and so neither is any failover to it.

## What checks it

In a quarter of the simulator's storms, one server's storage starts up to 12 times, and the old runs read on. No two may be told of one epoch of a group.
The three ways above, and the resumed watch, are planted bugs, and each is caught.

## Since then

The order of runs [outlasts the process](bugs/woken-old-run-ends-the-new-one.md), a new run [ends the last one's tenures](bugs/two-runs-act-as-one-primary.md), and
[every table hears of that](bugs/table-keeps-a-token-that-the-pod-refuses.md).

## A bare watch, weighed again

Two daemons that use generated code, send neither a `life` nor a `KeepAlive`, and take the epochs of a `Watch` for tokens, get the same ones. Can the pod prevent that?

| Option | Why not |
|---|---|
| Refuse a watch that has a `primary` and no `life` | It is the first `.proto`'s own call, which must go on working, and a monitor sends the same bytes |
| Let each such watch begin a run | A monitor would end the real daemon's run, and so would the daemon's own reconnection |
| Hide epochs from such a watch | A `Read` tells them too, and they are the answer that was asked for |

The pod sees the same bytes from two daemons as from a daemon and a monitor, and each gets what was decided. So this is a limit and no wrong answer. Neither can change a set.
The `.proto` says so in its first lines, and the promises list it. A daemon that follows the first `.proto` and calls `KeepAlive` is covered.

## Restarts in 0.4.0

Each run of a process has a random **incarnation**. A view notes every one that is new to the log, and so **ends** all the tenures that its server has.
A shard that has to wait by [rule 5 or 8](../docs/protocol.md#failover) keeps that mark until it moves. A seal notes only the incarnations of servers that hold nothing, so their restarts cost no record.
Where records take so long that a seal
is always due, every fourth gives way, or a restart would never be dealt with. A leader cannot note the incarnation of a server that it has
never heard of, so while there is one, a new term seals nothing for up to a timeout, and half an epoch at most. If a seal names that server
after all, its first sign of life counts as a restart, which costs a token and is safe.
