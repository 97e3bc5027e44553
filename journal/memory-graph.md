# Which memory graph

A memory admits 8 remote accessors, so each process reaches only a few memories without making a new
connection, which takes milliseconds. The M&M papers choose an expander, because a few live processes
then speak for many memories. We chose cells of 8. This entry checks that choice against an expander
and against an overlapping ring (4 neighbours on each side), in the simulator.

## What runs, and what is modelled

Each server has one group, on 5 memories next to it that are spread over racks. Every group seals an epoch, some
processes die, and successors take over and seal the next (`src/lab/sim/graphs`, last in d925a2c).

- **Real:** the memory hosts, with their 8 places, eviction, and one line for attaches (1 ms each) and permission changes
  (88 µs); the survey, takeover and records; the table. A trial fails if a decision is lost or a host has a ninth accessor.
- **Modelled:** who is dead, and who succeeds. A real process knows only cells, so here all learn of the deaths together,
  one timeout later, and agree at once on the best successor. That flatters the ring and the expander, which would need a
  way to do so without a shared board. Processes take no time, and make any number of connections side by side.

A group is **stranded** if no live process is attached to 3 of its memories. Its successor must attach first.

Each entry: faults that need no attach · groups stranded · attaches · worst time in ms, from when the deaths are known
until the last seal. The middle two are means. The adversary is greedy, so a better one may exist.

| 48 servers, 6 racks, 1,000 seeds | Cells | Ring | Expander |
|---|---|---|---|
| 12 at random | 100% · 0.0 · 0.0 · 0.4 | 100% · 0.0 · 0.0 · 0.3 | 6% · 2.6 · 7.6 · 3.1 |
| 25 at random | 99% · 0.1 · 0.1 · 1.1 | 98% · 0.0 · 0.1 · 1.2 | 0% · 9.0 · 23.9 · 5.1 |
| 36 at random | 60% · 3.6 · 3.6 · 1.1 | 29% · 2.6 · 4.3 · 2.2 | 0% · 20.9 · 48.8 · 5.1 |
| 47 at random | 0% · 40.0 · 40.0 · 1.1 | 0% · 39.0 · 39.0 · 1.1 | 0% · 44.9 · 39.0 · 1.3 |
| 4 racks at random | 100% · 0.0 · 0.0 · 0.3 | 100% · 0.0 · 0.0 · 0.3 | 0% · 13.9 · 35.3 · 4.1 |
| 4 adjacent racks | 100% · 0.0 · 0.0 · 0.3 | 100% · 0.0 · 0.0 · 0.3 | 0% · 14.0 · 35.8 · 4.2 |
| Up to 9, by an adversary | 0% · 8.0 · 8.0 · 1.1 | 0% · 1.0 · 3.0 · 1.2 | 0% · 8.4 · 23.1 · 3.3 |
| Up to 25, by an adversary | 0% · 24.0 · 24.0 · 1.1 | 0% · 17.0 · 19.6 · 2.2 | 0% · 22.1 · 52.1 · 5.1 |

| 1,000 servers, 25 racks, 100 seeds | Cells | Ring | Expander |
|---|---|---|---|
| 250 at random | 100% · 0.0 · 0.0 · 0.3 | 100% · 0.0 · 0.0 · 0.3 | 0% · 241.2 · 720.5 · 4.2 |
| 501 at random | 66% · 3.1 · 3.1 · 1.1 | 33% · 1.8 · 3.8 · 1.2 | 0% · 486.8 · 1448.7 · 5.1 |
| 750 at random | 0% · 101.2 · 101.2 · 1.1 | 0% · 74.0 · 111.7 · 2.2 | 0% · 737.2 · 2199.1 · 5.6 |
| 999 at random | 0% · 992.0 · 992.0 · 1.1 | 0% · 991.0 · 991.0 · 1.1 | 0% · 999.0 · 991.0 · 1.1 |
| 13 racks at random | 98% · 1.6 · 1.6 · 1.1 | 98% · 0.8 · 2.4 · 1.2 | 0% · 505.6 · 1504.2 · 5.3 |
| 13 adjacent racks | 0% · 240.0 · 240.0 · 1.1 | 0% · 200.0 · 280.1 · 2.2 | 0% · 505.2 · 1501.9 · 5.3 |
| Up to 9, by an adversary | 0% · 8.0 · 8.0 · 1.1 | 0% · 1.0 · 3.0 · 1.2 | 0% · 9.0 · 27.0 · 1.1 |
| Up to 501, by an adversary | 0% · 496.0 · 496.0 · 1.1 | 0% · 493.0 · 496.0 · 2.2 | 0% · 501.0 · 1491.1 · 5.3 |

In that commit `tenure sim --graphs --seeds 1..1000` prints the first table, and `--seeds 1..100 --servers 1000` the second, in about
40 minutes of CPU. Every group of every trial sealed again.

## What it shows

**The expander is the wrong graph for groups.** What makes it expand is that neighbourhoods hardly
overlap, and a successor needs just that overlap: 3 of the same 5 memories. At 1,000 servers nearly every
dead process strands its group. When 501 die it makes 1,449 new connections, to the 3 of cells.

**But it loses less time than we expected.** The worry was that its rescuers would find the hosts full and stall. None did:
each dead process frees a place on just the memories where its successor needs one. The cost is the line at a host, where
up to five rescuers wait their turn. With `--attach-us 10000` (200 seeds of 48 servers, 14 of 1,000) the worst times were
10 ms for cells, 20 ms for the ring and 50 ms for the expander. Cells never have a line, since one rescuer serves a whole cell.

**The ring is close, and by one measure better.** It strands fewer groups, and nine deaths cost it one where they cost cells
eight. But it has a window of 9 at every server where cells have one set in 8, so it needs an attach *more often*: in 67% of
faults against 34%, with 501 of 1,000 dead. Failover time is that of the last shard, so one stranded group costs as much as
eight. Its successors also often reach only 3 or 4 of a group's memories (28 groups in that fault; in cells, never),
and have no memory to spare until they attach to more.

**No graph is enough.** With three quarters of 1,000 dead all of them strand groups, so rescue is needed whichever
is chosen. With one survivor they are the same. The graph only decides how often.

## The count that came first

The first comparison only counted on the graphs (`tools/compare-graphs`, last in 9f3d8f0). Its shares agree with those above:
61% against 66% for cells with 501 dead, in 5,000 trials against 100. It also asked what the M&M papers ask: how many deaths
leave a majority of all memories with no live neighbour? There the expander wins clearly. An adversary needs 882 of 1,000, against
504 for cells and 508 for the ring. Random and rack faults never came near that difference, and [the pod map](pod-map.md), the
one log that spans the pod, can attach.

One weakness that this showed: with more than 8 racks, a cell spans 8 *consecutively numbered* racks. If
those share a power feed, 13 adjacent racks strand a quarter of all groups, where 13 random ones strand
almost none. Until cells are dealt otherwise, number racks so that neighbours do not fail together.
