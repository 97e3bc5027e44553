# A second visitor to a cell without connections was crowded out

**Showed.** A cell took no connections. If the next took none either, or could not reach its memories, calls for its shards failed for good through some cells.

**Found by** a separate review of [the first fix for such a cell](cell-that-takes-no-connection-is-never-bypassed.md).

**Cause.** Each cell chose a visitor among the leaders that it could connect to, and a board has one place to spare. And nobody checked that the visitor got there.

**Fix.** That place is for the next cell's leader. A request is referred to the leader nearest to that one which takes a connection, or else mailed to the cell before, until it arrives.
A visitor that is not on the board after three timeouts asks the leader after it to go, by mail if need be, or else whoever sent the request. Referrals are counted, so one that comes back keeps nothing alive.
A process that no longer leads its cell gives the place up after a second.

**Test.** `CellWithoutConnections.*`.

**Cost.** Two more fields in a referral. Each cell on the way adds a hop, and at first some timeouts of checks, so the first calls may be `UNAVAILABLE`. A cell with no connections at all sends everything through one board.

**Left over,** and [mended later](cell-without-connections-or-its-neighbours-memories-finds-no-way.md). In random pods of two to eight cells, every set of cells without connections was served. Two or more of those, with one also cut off from a neighbour's memories, were not.
To go through whoever holds a place fails sooner: with no connections anywhere, cells that visit each other in pairs take every place, and the pairs never meet.
