# Shards that move to a daemon which has just returned

## The problem

In `production-writable` the longest stall of any shard was 250 to 500 ms, though every failover ended in about 100. Hundreds of shards stalled like that, all just after the victims had returned.

A trace of runs and views confirmed [the guess](late-daemons.md#the-stalls-while-clients-move-shards). The first server to return was given its orphans by a view, which put the next epoch in force. A run begins only beyond every epoch in force, so the runs of the other 24 began a seal later.
Meanwhile their sets had grown again, and clients had moved shards to them. The view was of no use even to the first server, whose daemon hears nothing before the seal that begins its run.

## What was tried

These are runs of 13 s with three faults, on a busy machine. They count stalls, so its speed matters little.

| Rule | Stalls of over 200 ms | Longest, ms | The longest stall of a shard that lost every copy, ms |
|---|---|---|---|
| As it was | Not counted | 295, 349 | 2,095, 2,177 |
| A return with a new incarnation and a stream causes no view | 689 | 282 | 2,088 |
| The same, if the incarnation changed at any time since the server was last alive | 969 | 248 | 2,070 |
| Such a server counts as doubtful in views, until the group has made a seal | 9, 9 | 217, 237 | 1,896, 1,897 |

The first rule never applied: a daemon outlives its process, so the new incarnation is known before the daemon calls, and does not change then. The second missed the look that follows every seal, which found the servers that had returned while the seal was being synced.

The third passed every test, and was wrong. When a pod starts, all daemons return at one moment. A view then gave every shard to the daemons that use `KeepAlive`, and a daemon on `Serve` got none.
An old proof of another defect could no longer set its scene, which is how we found that. `MixedDaemons.OneOnServeGetsItsShareWhenThePodStarts` now holds it.

**So no server is treated differently. While a new run on a stream waits for its seal, a group writes no view just for shards that have no primary.** The seal shares them out among all.
The price is that another server which returns in the same epoch gets its orphans up to an epoch later. A death is never held up.

## What is left

A client can still move a shard to a server that is known to be alive, and whose request for a run has not yet been confirmed, or has met another server's failover. That is the known issue `move-to-a-returning-daemon-stalls-for-an-epoch`.
A seal could let such a proposal lose, but a proposal that came in time and names a live candidate is promised to count. Or the run could begin in an epoch that is in force, if the log knew that no earlier run had been told of it. Neither was built.
