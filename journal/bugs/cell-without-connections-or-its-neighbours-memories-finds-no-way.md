# A cell without connections, and without its neighbour's memories, found no way

**Showed.** Two cells took no connection, and one of them was also cut off from the memories of the cell before it. Calls for some shards failed for good through some cells.

**Found by** random cuts, after [the fix for a second visitor](second-visitor-is-crowded-out.md).

**Cause.** Mail went only backwards round the ring. To go forwards, a leader needed the spare place on the next cell's board, and the cell after that held it.

**Fix.** The spare place on its own board is the next leader's. So a process that gets on no board asks that leader, by datagram, to come there, and mails it the call. That one does the same if it must.
It is the last resort: [to go through whoever holds a place](second-visitor-is-crowded-out.md) from the start fails sooner.

**Test.** `BrokenRing.*` and `LongBrokenRing.*`. Of 80 random pods of two to five cells, with cells closed and at most one such cut, 37 left calls unanswered before. Of those and 80 more, none does now.

**Cost.** No new message: the datagram is a referral of a request for the cell's status, once a timeout. Each cell on the way takes some timeouts to find it, so the first calls are `UNAVAILABLE`.

**Left open at first.** `ring-broken-twice-leaves-no-way`. With up to two such cuts, 12 pods of 32 leave calls unanswered, where 18 did. In some a cell has no link left at all. The others need a way across the ring,
and so a second spare place on a board, or turns at the one. Neither was tried.
Those pods had no restarts. With one, [a single cut can be enough](restart-in-a-broken-ring-leaves-a-cell-unreached.md).

**Since.** Chains and stand-ins [are gone](../delivery.md). Such a call is soon `UNAVAILABLE`, and the libraries ask a nearer server.
