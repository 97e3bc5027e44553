# A split cell with full disks never came to rest

**Showed.** In a cell with split links and two full disks, three groups could commit nowhere. The other five changed leader every few seconds, or stayed with a process that could not commit in them. The simulator's `pileups` found it.

**Cause.** Fitness was of a process, and not of a process in a group. The stuck groups made each leader in turn unfit for all. And whoever had tried one of them last had the highest ballot, and so came first for the whole cell.

**Fix.** A beat says in which groups its process is cut off, and it is unfit only there. While any process on the board is held up in any group, each group has its own order of succession, in which its holder comes before its equals.

**Test.** `Duels.EndInASplitCellSomeOfWhoseGroupsLackRoom` and `Duels.SpareTheOtherGroupsOfACellWhereOneLacksRoom`. `pileups` now asks for rest in each group that can settle, whatever the others do.

**Cost.** A beat has a new trailing field, usually three bytes. While a group is held up, its cell may have several leaders.
