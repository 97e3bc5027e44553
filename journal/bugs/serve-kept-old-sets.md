# A daemon on Serve went by sets that the pod no longer had

A separate review found these on real pods, before the release.

| Bug | Cause | Fix |
|---|---|---|
| After `tenure shards`, with or without `--force`, or a replacement, the daemon was told nothing. It acknowledged writes without a server that the pod could name next | A set travelled only with a gain | The table notes the shards whose candidates have changed, and the next epoch's page has their sets |
| A copy that had been dropped, refilled and added again was dropped once more, unasked | The pod had refused the same `OutOfSync` for another shard, and the process repeated it for the whole group | It applies only to shards whose last change was asked for before it |
| A change that added a server, and then an `OutOfSync` of it, left it in the set | The `OutOfSync` went first | It is put off while a change is open. The C library begins a new request where the order matters |
| A drain after one that was called off sent no `RELEASE` | It was sent once in each tenure | It is sent again once its deadline has passed |

## Options for the first

- **End the tenure.** That changes the tokens of daemons that do not call `Serve`, and the log does not tell an operator's set from a primary's.
- **List the shards in each checkpoint.** A checkpoint must fit in one write, and the largest has no room for a million more numbers. So it has one flag, and a table that is restored with it lists all sets, once.

## What is left

The daemon hears at the next tick. Until then an operator's list that adds a server is a claim that the server has the data, as it always was. Lists do not raise a set's version, so in that time
the daemon's first change of a shard may also replace a list that it has not seen.
