# A planned move is a hand-over

## The problem

A drain or a move home took a shard at a tick, and told its primary afterwards. In a separate review, six planned moves of a store with asynchronous copies lost three acknowledged writes.

## The choices

[The rules](../docs/protocol.md#hand-overs) follow from these. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| When does a released shard move? | At once, as a hop | At the next tick: nobody would serve it for up to an epoch |
| Where is the wait kept? | In the leader's RAM. Each seal plans afresh | In the log: two more records, and a rule for each way in which a move is called off |
| How does a leader know whom to ask? | A bit in the server's sign of life | It asks everybody: a server with no stream would wait for an answer, or be moved between ticks |
| What if the move is called off after the release? | The primary gets the shard anew | A message that says "carry on", which could be lost or late |
| How many records? | The nth of an epoch waits n ms | One for each release: each is a failover that watchers are sent |

A client that learns only at ticks hears of such a move up to an epoch late, as it does of a failover. A proposal that comes after the hand-over loses that epoch.

## The block device

fio's longest write in ms, by `examples/block-device/demo`, at a load of 60 to 160 on 32 cores. No run lost a write or had an error.

| | With a table and `KeepAlive` | With `Serve` | Target |
|---|---|---|---|
| 9 of 16 go silent | 89 | 99, 83, 118, 107 | 70, **missed** |
| The same in a pod of 64 shards | 69 | 64 | |
| A drain | 16, or 10 during the drain itself | 18, 34, 18, 49 | 10, **missed** |

**At the demo's size the port is no faster, and may be slower.** Its pod has 250,000 shards for 32 volumes. So a daemon is sent some 20,000 events in the fault and 30,000 in the drain, and a volume's own wait among them.
The second row shows that the rest is near its floor, which is the timeout, a tenth of it for a dead copy, and one record. The next step is to send answers ahead of gains.

The block device has synchronous copies and a fence, so a hand-over gains it nothing but that no write is cut in two.

It now doubles its patience with any copy that was too slow, and not only with one that it refills. Behind a starved link, copies had left and rejoined for a minute, which failed `outside-volumes` once.
The pod's verdict ends the wait for a dead server, so only a cut link pays for that patience.
