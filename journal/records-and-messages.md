# The records and messages of format 3

Failover and liveness are both being redesigned, side by side. This entry fixes what each may assume of the other, and every record and message that either adds, so that
neither waits for the other. **Only the parts marked *built* exist.** Whoever measures a better design changes this entry first. [docs/formats.md](../docs/formats.md) describes what is built.

## The problem

A failover costs by the shard: each moved shard is chosen, written five times, applied, sent and parsed. That is about 150 ms above the timeout for the last process of 48, and 900 ms with
5 million shards. Liveness costs by the square of the pod: a fault at 1,000 servers takes 105 MB of gossip. The two meet in a leader, through four counters and no call.

## Rules for both

- Format 3 and the messages may change until the release. There is one protocol in a pod, so no field is optional for the sake of an older program. `WireVersion.*` in `tests/pod` pins the messages' form.
- What formats 1 and 2 stored is read for ever. A case of `ownership::Change` keeps its number and its meaning. A case that is no longer written is still replayed.
- Liveness is advice. Only a record on a majority of a group's memories decides, so nothing below bears on the first three promises but the records.
- A record's effect is a function of the table before it and the pod's fixed shape. It reads no map, no clock and no liveness.

## The seam

The two sides share these two values, and no other state. Each side can be tested with the other's value written by hand.

| Value | From, to | Fields |
|---|---|---|
| `Eligibility::View` (*built*) | Liveness to the leader of each group | By server, its `Life` and its run. Whether vacancies may be filled. A version that rises when a failover may be due. Whether more verdicts are expected within a round |
| `Progress` | Each group's leader to liveness | By group, the ballot and the settled epoch |

`Life` keeps its five values, and liveness gives only three of them: alive, doubtful and dead. The log's roster adds the drains. *Alive* means heard from since the newest victim was suspected.
A **run** is the 32 bits that stand for one life of a server's process and of its storage daemon. A server that nobody has heard of has run 0, and gains nothing.

The failover side owns `src/ownership`, `pod/asking`, the clients, and the half of `pod/leading` that writes records and answers calls. The liveness side owns `pod/liveness`, `pod/delivery`, the
fabric's pulse thread, and the half that decides who leads. Splitting `pod/leading` into those folders is the first commit of either.

## A group's records

[Candidates in the log](candidates-in-the-log.md) has the roster, the lists, retirements and evictions, which are *built* as cases 8 to 11, and `EndedDoubts` is case 7. These follow them, from 12 on.

| Record | Fields | Takes the place of |
|---|---|---|
| `View` (*built*) | `rule`; `furthest` epoch; for each server its life, whether it is gone, and its weight; `fills_vacancies`; `turn`; `runs`, a list of (server, run); `pins`, a list of (index, epoch, value) | `Failovers` |
| `Seal` (*built*) | It stays case 0, with its moves as [packed columns](packed-columns.md), and an optional `View` | Its own older form |
| `Births` (*[built](creating-shards.md)*) | A list of (index, request id, candidates, primary), which may grow the table | `Growth` with `NewLists`, for shards that are created one by one |
| `Deaths` (*built*) | Indexes, the last epoch that old proposals may reach, and refused request ids | |
| `OutOfSync` (*[built](out-of-sync.md)*) | A primary, its newest token, and the servers that leave its sets | Thousands of `NewSet`s |
| `HandOver` (*[built](hand-overs.md)*) | An epoch, and a list of (index, value) | A planned move in a seal, where the old primary has released the shard |

Today a change of lists is put in order by the map's log, and costs two maps. `Births` and `Deaths` go straight to the group, since a thousand a second cannot pass through the map.

A view's servers are run-length coded, so a view of one death is some 20 bytes at any size of pod. A shard's epoch of birth is in its row, and every request for a shard carries an epoch or
a token, so nothing that was sent for a deleted shard touches its successor.

### What a view does

That is *built*. [docs/protocol.md](../docs/protocol.md#views) has the rule. It differs from the first plan in two ways, and [A failover is a view](views.md) says why: a view is applied at once and not lazily,
and shards that any server may hold are dealt out and not hashed.

### The table

It is columns by index: primary (2 bytes), tag (4), the epoch at which the tenure began (4, above a base), flags (1), and the candidate store. Values that are decided at once, refusals and births are few, and stay in maps.
A checkpoint is a small head and those columns, [packed](packed-columns.md), which is *built*. As they lie in RAM, as first planned, they would be 50 MB to fetch at 5 million shards.

## Messages about what is decided

These are *built*, and differ from the first plan, in which each server folded every view over its own rows. [Records for tables, and shares for servers](watch-pages.md) has the figures.

| Message | Fields | Takes the place of |
|---|---|---|
| `WatchRequest` | The channel: records, all values, or some servers' shares of them. The topic: an epoch, and a position and branch, or the number of the next failover | Itself, and `FailoverCursor` |
| `WatchReply` | The next topic, and a page. For records that is a `Records`: the rows if the follower had none or is too far behind, and otherwise decided records as they lie in the log | `Settled`, `Failover` and `Handovers`, between processes |
| `Subscription`, `Delivery` | The same for many groups, with a bit for each group that has no page | Themselves |

`Records` go on to the C++ library, which links `src/ownership` and folds them as a leader does. `Watch` and `Read` keep their answers. For a `Watch` the leader sorts the moves by server, once, and the caller's own
process expands its **share**. No process but the leader keeps a table.

`Serve`, the storage daemon's stream, is its server's share. It needs no message between processes beyond these and the two records above.

## Messages about who lives

| Message | Where | Fields | Takes the place of |
|---|---|---|---|
| `Pulse` | A slot of 64 bytes on a board | Checksum; server; machine; run; count; how long ago the main loop stepped; the daemon's state; the version of its `Beat` | A `Beat` every 10 ms |
| `Beat` | The rest of the slot. Written on a change, and at each epoch | Claims and `Progress` for the cell's groups; mail written; the map's version; the program's version | Itself, less fitness, holdups and proposers |
| `CellRow` (*built*) | About 50 bytes for a cell | Its judge, time and number; each member's state and the age of its last sign; the groups' ballots; the settled epoch; the members' runs and daemons, or their digest | `Report` and `Route` |
| `Round` (*built*) | A datagram between partners | Its kind; the map's version; a digest of the vector, or a hash of each row; the rows that have changed | `Signal` with news |
| `Probe` | A datagram | A nonce, and in a reply the sender's `Pulse` | `Signal` with a probe or a reply |

- **A pulse stands alone,** on whichever memory it is read, and the highest count of a run wins. So where pulses go is a matter of speed and not of format. The first thing to try: each goes to the next two of the cell's memories
  that answer, in turn. Then every memory has a recent one, any majority shows a rescuer who lives, and nobody chooses boards.
- **Rows and rounds** are not quite as first planned: they go through hubs, and not by the ring's fingers or the board. [Rounds](rounds.md) has the reasons.
- **[Watermarks](watermarks.md)** are *built*, and bear on safety, so they stay apart from liveness. A leader now sends one to each cell-mate after a decision. `Progress` may carry them in the `Beat` and the `Round` instead, if the question at a start and the inquiry stay.
- **Leading needs no message.** A group is overdue when its leader's pulse is old, its loop is stuck, or it has long decided nothing though it tried. Other cells go by a count of progress in the row ([built](one-rule-for-leading.md)). Each process campaigns when that has lasted for its rank's time.
- **Delivery** keeps `Query`, `Response`, `Forwarded` for mail, `Referral` with only its query, and `RelayedOp` for the map's log and for moves. `Proposer` goes: a new leader holds its seal while any server is in doubt, since [a fixed wait lost](delivery.md).

## What was considered, and left

| Option | Why not |
|---|---|
| A shard's primary as a function of the present view alone | Shards would go back the moment that a server returns, to a copy that is behind |
| One view for the whole pod, in a log of its own | Every failover would wait for that log's takeover, and stop with one cell's memories. It saves under 3 ms at 48 servers |
| An agreed membership | It needs a majority of processes, or one log that all depend on |
| Threads for the work on shards | After views they gain nothing, and the simulator needs one thread |
| Writing the structs now, unused | The compiler would check nothing of them that this page does not |

The figures for weights, the pod-wide log and threads are from prototypes on 8 busy cores, outside the product. Only the draw was measured on the product's code.
