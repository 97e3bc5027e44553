# A dead primary kept its shards while no message crossed between cells

**Showed.** With all messages cut between four cells and every memory in reach, a killed server stayed the primary in one cell's groups for good.

**Found by** a model's test of liveness at 4e677a79, as a sibling of the blocked datagrams.

**Cause.** Each leader must then read every board itself. A board has one spare place, and `Rescue::stays` let whoever had it keep it, though it led nothing there.

**Fix.** A host names the process that it has just refused a place. An outsider that neither leads nor campaigns leaves after three timeouts if that process's cell is silent to it, and stays away for a turn of each such cell.

**Tried.** Yielding to anybody who was refused failed 18 tests: a proxy gave its place to mere visitors, and requests stopped. Sending rounds by mail was not built, since the outsiders that happen to hold the places need not join all cells.

**Test.** `NoMessageBetweenCells.*`, with 4, 7 and 12 cells. `standoffs` seeds catch the planted `kOnlookerKeepsPlace`.

**Cost.** `HostInfo::turned_away`, in wire version 7. Where three or more sides cannot hear each other, each reaches a cell only during its turns, and a verdict may take a round of them.
