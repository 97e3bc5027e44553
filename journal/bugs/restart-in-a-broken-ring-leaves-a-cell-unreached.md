# A restart in a broken ring leaves a cell unreached

**Showed.** Four cells took no connection from each other, and two were cut off from each other's memories. All calls were answered, until a third cell's leader was killed and restarted.
Then the other cells' servers failed for that cell's shards, until the links healed. It showed in 5 runs of 7. No answer was wrong.

**Found by** an attack on [the fix for a broken ring](cell-without-connections-or-its-neighbours-memories-finds-no-way.md). Before that fix, the same pod fails from the cut on, with no restart.

**Cause.** While a member is down, its board has room for a second visitor. When it returns, each memory drops one of the two, and not always the same.
Then no memory showed everyone, and the members, who wrote their mail only on one that did, sent none.

**Fix.** If no memory shows everyone, a member writes its mail on all that show the members.

**Test.** `BrokenRing.LeavesEveryCellAWayAfterALeaderHasRestarted`. Of 80 simulated pods of three and four cells, with cells closed, at most one cut and two restarts, 17 left calls unanswered before, and 5 do now.
Without the fix for a broken ring, 46 did, and those five were among them.

**Cost.** In that state a letter is written on up to all of the cell's memories, and not on two.

**Left open at first.** `restart-in-a-broken-ring-leaves-a-cell-unreached`. In the one of those five that was traced, the next leader loses its place to a stand-in, which does not learn of it and stays.
It could give way whenever a member of that cell restarts. That was not tried: each time it does, the calls that need it wait for eight timeouts.

**Since.** Chains and stand-ins [are gone](../delivery.md). Such a call is soon `UNAVAILABLE`, and the libraries ask a nearer server.
