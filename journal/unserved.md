# Primaries that do not serve

## The problem

The pod knew that a daemon was alive, and nothing more. In a trial of 0.5.0 a daemon gained a shard and never took it over. Eleven seconds later it was still the primary, and `tenure doctor` said "All is well."

## Which fact shows a takeover

The log does not show one. Under [rule 9](copies.md) a new primary whose copies agree writes no record, so an unchanged set proves nothing. Counting such sets at the leaders would have reported every healthy failover.

But a daemon already tells its own process: by `TakenOver`, or by a change of the set that is decided. It must, since the process drops no copy from a set before that. So the process counts the tenures for which it has had neither,
and each server has its own gauge. `doctor` asks every process anyway, for its keys, and gets the counts in the same answer. Nothing new travels between servers.

A store without sets to keep never had to report, and would be called sick after an upgrade. Its tenures count only once it has reported one takeover.

[A resigned tenure](resigning.md) is counted apart, since its remedy differs: the daemon knows of its trouble, and another copy is needed.

## The cost

A server can gain 150,000 shards at once, and clients ping it most just then.

| Option | On the failover's path | At a scrape or a ping |
|---|---|---|
| A time for each tenure, in a queue | A clock reading and 16 bytes for each gain | A walk along the queue |
| A pass over the tenures when somebody asks | Nothing, unless a ping falls into the failover | 150,000 cache misses on the thread that serves the daemon |
| A pass in the background | Nothing | Nothing, but the same misses in every second, for ever |
| **A count for each token** | One look-up in a map of one or two entries, for each gain and each takeover | A look at each group's map |

These were compared by argument. A token is an epoch, so it gives the tenure's age, and all gains of one failover share one count. The state of a tenure is one byte beside its flags.

`doctor` names one of the shards. That takes a search of one group, which is made only once some tenure is 5 s late or resigned, and again only when that shard is served.

## What it does not see

A process that has restarted knows no tenures of a group that has decided nothing since.
A daemon that has taken a shard over, and later stops serving it, looks well until it resigns. So does one on `KeepAlive`, which reports no takeovers.
The age goes by the tick of the token, so a group whose log is ahead of time is reported later by as much.

The first version took the present epoch from the daemon's watch, to need no clock. But that watch is sent nothing while nothing changes, so in a quiet pod no tenure ever aged.
