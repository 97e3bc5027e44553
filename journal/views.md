# A failover is a view

## The problem

A failover named every shard that it moved. The leader chose each one's primary, and wrote about 4 bytes for it five times. Each table then spent 28 bytes of fresh memory on it, and the next seal 16 more.
For the last process of 48 with 5 million shards that came to 900 ms.

## The design

The record says who may serve, and [every reader works out the moves](../docs/protocol.md#views). A view of 25 deaths among 48 is under 128 bytes at any number of shards, plus its pins.

| Piece | Does |
|---|---|
| `Rule` | The function of one row, which is part of the format |
| `Sweep` | The same for the usual orphans, 1,024 rows at a time. Rows with a pin, a value decided at once, a hop, a restart or a loss go to the `Rule` |
| `Hops` | Unsettled failovers, at 4 bytes a row, in a column that exists only until their seal |
| `sim::PlainRule` | The rule written a second time, slowly. The simulator's auditor and `Views.ATableDoesWhatThePlainRuleDoes` hold tables to it |

The `Placer`, the loop that held a restarted server back, and a seal's five passes over all shards are gone. A calm seal of 5 million shards takes 0.1 ms.

## At once, and not lazily

The first plan folded pending views over each row that was looked up. A pass over one group of 104,000 shards takes about 1 ms, so no step is long without that. A client's clock stops only when its whole table is usable, so it would gain nothing.
Laziness would also have to order every look-up, set and checkpoint against the views that are pending. It was not built.

CPU ms for 5 million shards on one thread, by `view_speed`. They are single runs, with huge pages, on a machine with a load of 70 on 32 cores.

| | 47 dead, any server | 25 dead, 3 candidates |
|---|---|---|
| A view, as first written | 67 | 78 |
| Without passes that had nothing to do | **38** | **52** |
| The same, with no candidates drawn ahead | 39 | 195 |
| A view in a seal, a row at a time | 97 | 85 |
| A block of rows at a time | **61** | **62** |
| The seal after a view, a row at a time | 101 | 120 |
| A block of rows at a time | **84** | **100** |
| Each later seal, while some shards have no live candidate | | 15 |

With 25 dead, six leaders share that work. The prototype's 5 ms had no history to keep, no counts by server and no fresh memory.

## Dealt, and not hashed

The first plan picked a server by a weighted hash, so that any shard could be replayed alone. This is the fullest of 23 survivors over the mean, in the worst of 10 faults, with an ideal hash:

| Shards | 4,800 | 26,040 | 250,000 |
|---|---|---|---|
| Hashed | 1.17 | 1.07 | 1.02 |

Going home would then move that noise again, group by group. Dealing leaves the survivors within one shard in each group (`Views.KeepTheSurvivorsEvenThroughRepeatedFaults`), and the scripts' transcripts did not change.
The price is that such a shard depends on how many were dealt before it. Nothing needs one alone: servers keep no slices, and a whole table loads as fast as an excerpt did.

A shard with drawn candidates goes to the first that is eligible, and no longer to the least loaded. The prototype gave 1.02 of the mean for that in place of 1.00, and 1.31 in place of 1.25 after a second fault.

## Drawing candidates

The guess was that a vectorised draw would take 4 ns. These are ns for each orphan, on the same busy machine:

| Draw | Half are dead | All but one |
|---|---|---|
| All shards in step, with no branches ([patch](alternatives/draw-in-step.patch), on 88b2a6c5) | 30 to 38 | 35 to 45 |
| 32 lanes, AVX2 | 28 to 36 | 34 to 37 |
| 32 lanes, AVX-512 | 14 | 16 to 20 |

The plain loop takes 27. So each process draws its own cell's candidates ahead, a slice in each beat, for 2 bytes a candidate. A rescuer draws as it goes.

## What it costs

- Beyond a hole in the log, a view proves no value, where a list of moves did. Those instances read as lost. It takes damage to every copy.
- The property test found that a view which called a living server gone was swept differently than its rule said. Such a view is now unsound.

## What is next

The target of 120 ms for the last process with 5 million shards **is missed.** On an idle machine three seeds took 474 to 583 ms at 55904844, against 891 to 983 before. That is with the other changes of this release, and without the block-wise settling.
One profiled fault of 383 ms, on a busy machine, spent the survivor's thread roughly so:

| Work | CPU ms |
|---|---|
| Taking over, and loading tables | 65 |
| Views and seals | 65 |
| Pages for plain watches | 150 |

Each group writes its page as soon as it has decided, and so before other groups have. Those pages should wait.

Over a whole run, views and their settling were 0.8% of the processes' CPU in `lone-survivor`, and 7% in `dense`, where drawing took 6% more.
That run of `dense` had a load of 160 to 200 beside it. It fell 20 s behind, and failed the bench's check of progress.

Of the table's own work, settling is the worst part: 10 bytes of history for each move, in fresh memory, and two counts. A mass move could keep the old columns whole instead.
A leader also applies a record before it hands it to followers, though they could be folding it meanwhile.
