# Groups were moved onto servers that were about to be swapped

**Showed.** In unit tests. `server replace` was accepted for any number of servers of a cell that had no groups. A removal, or the arrival of newcomers, then sent groups there, and the swaps could have taken all their history.
And a group that moved between two cells could lie on the awaited servers of both.

**Found by** reading [an earlier fix](replacements-together-take-the-majority.md). Two separate reviews met it in real pods meanwhile, with no fault at all. One of the core had three of four newcomers replaced, and then added a fifth (`groups-move-onto-machines-that-await-their-swaps`).
One of the operator's tools had a minority replaced in each of two cells, and then removed a server (`move-joins-two-cells-replacements`). Now no group moves in the first case, and the removal is refused in the second.

**Cause.** The rule that only a minority may be awaited in a group's cells was checked when a swap came to a group, and not when a group came to a swap.

**Fix.** No cell that awaits a swap becomes a group's goal, unless it and the group's own await only a minority together (`is_safe_way`).

**Cost.** A removal may be refused until the blank machines run. A cell that is barred as its newcomers arrive gets no share of the groups until it next grows, or a removal sends them.

**Test.** `ChangesTest.NoGroupIsSentWhereSwapsCouldTakeItsMajority`, `ChangesTest.NewcomersGetNoGroupWhileMostOfThemAwaitTheirSwaps`.

**No bug.** The end of a swap chooses map replicas without asking which work. But it adds one only while there are too few for want of any other server, and a dead spare is replaced like any other: `ChangesTest.TheEndOfASwapBringsBackNoMapReplicaThatWasLost`.
