# Zones, and one rule of placement

## The problem

A separate review powered off three racks of six, memories and all, and 26 groups of 48 stopped. No plan could prevent it: with feeds written as racks of 21, 21 and 6 servers, `init` put the six into three cells.
It also found from 2 to 7 groups on the memories of one cell, and from 0 to 8 after slow reboots. Five pieces of code each counted shared racks in their own way: for first memories, spares,
map replicas, newcomers' cells and groups' goals.

## The design

`consensus::crowding` counts the members that share a site's zone, cell and rack, in that order, and all five now use it. A swap that lowers it lowers the sum over all members, so moves cannot circle.
[docs/zones.md](../docs/deploy.md#zones) has the behaviour.

| Question | Chosen | Left, and why |
|---|---|---|
| How does a leader know what is even? | Planned memories, which are a function of the map | Counting what the cell's other groups hold. They may have other leaders, and all would move to the same empty memory |
| Is the plan stored? | No. It starts from the first plan, which starts from the rule of 0.3.0, and takes the best swap first. So an upgraded pod copies only what evenness needs | Five ids for each group in every map. A second change in one cell would copy a little less |
| Is the dealing of cells part of the format? | No. `init` writes `cells` into `pod.toml` if they differ from the stripes that stored pods have | Choosing by the format's number. A restore raises that number |
| A dead tie-breaker | It stays a member | A spare from a large zone. That bears one more single death, but a decision could lie in that zone alone, and every long outage of a feed would copy all history twice |
| When does a group change its cell unasked? | Only if a zone or a rack could stop it here and not there, and up to twice a cell's first load | Whenever fewer pairs would share a rack. One slightly better cell would draw the whole pod |
| Weights in a failover | The leader measures each server's room from its weighted share. Views and their rule are unchanged | A second rule, with a weighted dealer in every reader |

## Measured

`tenure bench scenarios/feed-dies.toml --seconds 22`, with six faults a run, on 32 cores that other work kept at a load of about 100. The timeout was 56 ms.

| Seed | Median failover | Worst | Shards left out, missed epochs |
|---|---|---|---|
| 1 | 64 ms | **79 ms** | 0 |
| 2 | 62 ms | **78 ms** | 0 |
| 3 | 64 ms | **82 ms** | 0 |

Four faults of 18 missed the aim of 70 ms. They were not traced, and two came just before a tick.

A pod of 8 servers in six racks that 0.3.0 had formatted had 2, 2, 7, 7, 7, 5, 5 and 5 groups on its memories. After the upgrade it went to 4, 4, 6, 6, 6, 6, 4 and 4 by itself, and each server kept its number of primaries.

## Wrong guesses

- Dealing each cell the zone of which it has fewest seemed exact. Among 3,000 random plans it failed 15 or more, all with 7 replicas, such as 19/26/30: cells that could use either of two zones used up the one that the last cell needed.
  The scarcest zone that still helps passes them all.
- Single swaps left 4 and 6 groups where 5 each were possible. Some need two swaps in a row.
- Other first memories changed the timing of a test of leading, and showed [an older bug](bugs/visitors-evict-a-working-leader.md).

## Costs and limits

- Six racks in a cell of eight allow no better than 4 and 6 groups on a memory. A lone tie-breaker holds all 8.
- A memory keeps the logs of groups that have left it, so a move evens growth, and frees no disk.
- Several groups may copy to one returning memory at once.
- A new leader forgets how often a memory has been replaced, and begins the wait for it again. Leaders that never last for `replace_after_ms` even nothing out.
- Cells never trade servers once they run. A stored pod whose third zone lies in few cells can shelter only twice those cells' groups.
- Where shards with lists and shards for any server are mixed, a view counts all orphans as its to deal, so it favours heavy servers until shards go home.

## How even the history is

One rule places every log (`src/consensus/placement.h`): as few of its memories as can be share a zone, and then a rack. The pod map's log is spread over cells before racks.
Among equal places, each group has **planned** memories, which make its cell's history as even as that rule allows:

| A cell of 8, with 8 groups of 5 replicas | Groups on each memory |
|---|---|
| 8 racks, or zones of 3, 3 and 2 | 5 |
| 6 racks | 6, or 4 where two share a rack |
| Zones of 4, 3 and 1 | 4; 5 or 6; and all 8 on the tie-breaker, whose disk must be that much larger |
