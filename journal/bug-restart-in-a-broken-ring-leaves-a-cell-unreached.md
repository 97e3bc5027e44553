# A restart in a broken ring leaves a cell unreached

**Showed.** Four cells took no connection from each other, and two were cut off from each other's memories. All calls were answered, until a third cell's leader was killed and restarted.
Then the other cells' servers failed for that cell's shards, until the links healed. It showed in 5 runs of 7. No answer was wrong.

**Found by** an attack on [the fix for a broken ring](bug-cell-without-connections-or-its-neighbours-memories-finds-no-way.md). Before that fix, the same pod fails from the cut on, with no restart.

**Cause.** Not established. The cell's memories had two outsiders: the next leader, and a stand-in.

**Still open.** `restart-in-a-broken-ring-leaves-a-cell-unreached`.
