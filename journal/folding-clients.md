# A client's table folds the records

**Problem.** A failover is a small record, but a client was still sent its expansion. For 250,000 shards that took it 8 ms to parse and apply, and its server as long to make. For 5 million it took 220 ms.
The bench saw none of the client's part, since its clock stopped when a message arrived.

All figures are CPU time on a 32-core AMD EPYC VM that was busy with other work, at load averages of 20 to 60. They are single runs, unless it says otherwise.

## How the records travel

| Option | |
|---|---|
| **Two more fields in `Watch`** | Chosen. A server that lacks the named format passes over them, so nothing is negotiated. Backlogs, detours, stalls and moves are those of any watch |
| A call of its own | It needs all of that twice, and a fallback on `UNIMPLEMENTED` |
| Records for one server's table too | A view is larger than one server's share of its moves in a large pod, and each daemon would fold every shard. Runs and tokens therefore stay on plain lists |

**Another release.** If a server answers with lists, or a record, a rule or rows cannot be read, each group's table is copied into the kind that takes lists. The watch resumes after the last epoch that was folded.
My first plan was to begin the watch again. That would have taken back failovers that were in force, and ended every tenure. The table does not try records again until it is made anew.
It relies on one rule: a release that changes what some bytes mean also raises the format, or the view's `rule`.

`FoldedTable.GivesTheOwnersAndTenuresThatAPlainWatchDoes` holds the two kinds of table to each other over random records, with a switch after every step. `AnotherRelease.*` has the five ways to fall back.

## What it costs

This is `FoldedTable::take` for every group on one thread, with no network, in ms. It is of the first `Table` that had views, before its sweep and its seals were tuned.

| Shards, servers, dead, candidates | Rows and the draw | A calm epoch | The view | Its seal |
|---|---|---|---|---|
| 250,000, 48, 25, 3 | 14 | 0.0 | 2.4 | 3.4 |
| 5 million, 48, 25, 3 | 324 | 0.0 | 79 | 68 |
| 5 million, 48, 47, any | 48 | 0.0 | 80 | 82 |
| 5 million, 1,000, 501, 3 | 281 | 0.3 | 71 | 59 |

I had expected 5 to 20 ms for the view, from the prototype. Six leaders share that work and a client does all of it, so the library folds groups on up to eight threads once one group has taken 250 µs.
A small pod never starts one. Records come a group at a time, so after folding large groups the watch pauses for half a millisecond to gather the next batch.
At first any long batch caused that pause, and in quiet runs of `production` the table was 8 ms later than plain watches. Folding is at least 2.4 of those. The change has not been timed.
With the tuned `Table`, the second row in one batch, and three alternating runs at a load average of 230, the view took 55 to 60 ms of wall time on one thread and 19 to 30 with the threads. Its seal took 74 to 85, and 24 to 38.
To fold a group only at its first look-up would have moved the cost out of the bench's sight, and into the user's data path.

Each group has its own lock, and `owner()` reads the clock once. At 250,000 shards it takes 137 ns, and `last_known()` 46. A separate review had measured 260 to 340, and 40 to 90.
One server's table took 24 bytes for every shard of the pod, which is 120 MB at 5 million. It is now a hash table of the shards that it has been told of.

## Python

It keeps plain lists. Each shard cost two named tuples and a dozen lines. Now equal values are shared, and a failover stays as it came until its epoch settles. In ms, from the bytes to the table:

| Table | First listing | A failover of so many | Its seal |
|---|---|---|---|
| One server's 5,200 | 11 → 2.6 | 18 → 1.9 | 4.8 → 2.4 |
| One server's 110,000 | 159 → 44 | 282 → 39 | 138 → 61 |
| All of 250,000 | 399 → 90 | 511 → 62 | 137 → 98 |

The old and the new table agreed in 20,000 random stories. What is left, 250 ns a shard, is turning protobuf's columns into a dictionary. A Python table of millions of shards still takes over a second.

## The bench

`failover_ms` is now timed by one default `Primaries`. The table notes when each group's answers last changed, and other threads read it through `for_each_in`.

| How to tell when every shard is served | |
|---|---|
| **The table's own time of each change, and a reading afterwards** | Chosen. A late reading can only make the figure worse |
| `on_tenure` | Five million calls would be most of what is measured |
| Poll a few shards, and check the rest later | A second view between the two would be credited to the first |

Servers' watchers shared one thread for each 64, and checked a list before they read the next. They now have 16 threads, and another checks the large lists.
The plain watchers that feed the checkers are still real load on the servers that they use, and in `lone-survivor` that is the timed table's server too.
