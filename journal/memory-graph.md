# Which memory graph

A memory admits 8 remote accessors, so each process reaches only a few memories without making a new
connection, which takes milliseconds. The M&M papers choose an expander, because a few live processes
then speak for many memories. We chose cells of 8. This entry checks that choice against an expander
and against an overlapping ring (4 neighbours on each side).

`tools/compare-graphs` (seed 1, 5,000 trials for each random fault, about 20 s) prints the tables.
It counts on the graphs alone and runs none of the protocol: the process knows only cells. Each server
has one group, on 5 memories next to it that are spread over racks. Server i stands in rack i % racks.

- A group is **stranded** if no live process is attached to 3 of its memories. It must wait for a rescue.
- A memory is **spoken for** if any live process is attached to it. A log over the whole pod, reached
  through neighbours, needs a majority of those.

Each entry: faults that strand no group · groups stranded, on average. The two rows of "worst found"
come from a greedy search, so an adversary may do better.

| 48 servers, 6 racks | Cells | Ring | Expander |
|---|---|---|---|
| 12 processes at random | 100% · 0.0 | 100% · 0.0 | 3% · 2.7 |
| 25 at random | 99% · 0.1 | 97% · 0.0 | 0% · 8.5 |
| 36 at random | 57% · 3.8 | 30% · 2.7 | 0% · 19.8 |
| 4 racks at random | 100% · 0.0 | 100% · 0.0 | 0% · 12.2 |
| 5 racks at random | 100% · 0.0 | 100% · 0.0 | 0% · 24.0 |
| Worst case: fewest deaths that strand a group | 8 | 9 | 1 |
| Worst found: groups stranded by 25 deaths | 24 | 17 | 24 |
| Worst found: fewest deaths that leave no majority spoken for | 24 | 32 | 43 |

| 1,000 servers, 25 racks | Cells | Ring | Expander |
|---|---|---|---|
| 250 processes at random | 100% · 0.0 | 100% · 0.0 | 0% · 239.2 |
| 501 at random | 61% · 3.9 | 36% · 2.0 | 0% · 483.8 |
| 750 at random | 0% · 98.9 | 0% · 74.3 | 0% · 735.1 |
| 13 racks at random | 98% · 1.2 | 99% · 0.3 | 0% · 501.9 |
| 13 adjacent racks | 0% · 240.0 | 0% · 200.0 | 0% · 500.6 |
| 24 racks at random | 0% · 680.0 | 0% · 640.0 | 0% · 956.3 |
| Worst case: fewest deaths that strand a group | 8 | 9 | 1 |
| Worst found: groups stranded by 501 deaths | 496 | 493 | 501 |
| Worst found: fewest deaths that leave no majority spoken for | 504 | 508 | 882 |

In every random and rack fault above, all three graphs left a majority of memories spoken for, except
with 24 of 25 racks dead, where none did.

**The expander is the wrong graph for groups.** What makes it expand is that neighbourhoods hardly
overlap, and a successor needs just that overlap: 3 of the same 5 memories. At 1,000 servers nearly every
dead process strands its group. It wins one thing clearly: against an adversary, a majority of the whole
pod stays spoken for until 882 deaths, not 504. Random and rack faults never came near that difference.

**The ring is close, and by one measure better.** It strands fewer groups on average, and takes 9 deaths
rather than 8 to strand one. But it has a window of 9 at every server where cells have one set in 8, so it
needs a rescue *more often*: 64% against 39% of faults with 501 of 1,000 dead. Failover time is that of
the last shard, so one stranded group costs as much as eight. The ring also fills all 8 places, so every
rescuer must first evict someone, where a cell keeps a place free and one rescuer serves all its groups.

**No graph is enough.** With three quarters dead all of them strand groups, so rescue is needed whichever
is chosen, and the graph only decides how often.

One weakness that this showed: with more than 8 racks, a cell spans 8 *consecutively numbered* racks. If
those share a power feed, 13 adjacent racks strand a quarter of all groups, where 13 random ones strand
almost none. Until cells are dealt otherwise, number racks so that neighbours do not fail together.
