# A rack's returning uplink took shards from healthy servers

**Showed.** One rack of three was cut off for ten timeouts. When the cut healed, servers of the other racks lost shards.

**Found by** a model's test of the real programs at 4e677a79.

**Cause.** Those in the rack reached three memories of a cell, and condemned everybody else. The simulator showed three ways by which such a verdict was then acted on.

1. `Membership::take_finding` let a judge's newest row stand against any later sign that was not recent. Between cells, most signs are not.
2. The first signs to reach the rack were second-hand, and older than the timeout. They undid the verdicts, and the judge gave them again at once, now on signs as new as anybody's.
3. A process in the rack whose turn came between the healing and the next pulses took a group over, and failed it over by its own view.

**Fix.** In the same order:

1. The finding of a judge that is held to be silent, or has lately outlived a verdict, stands against no later sign.
2. One that has outlived a verdict gets a whole timeout from when its judge learns that.
3. A process that has reached only a minority of a cell's memories, and now reaches more, warms up as one that was blind does.

The test is `ReturningRack.CostsTheOtherServersNoShard`.

**Tried.** The first rule alone left one of 45 simulated cuts failing. The first two left six of 192, all shorter than three timeouts. A third rule that took a minority of some duration left three, and the present one none.
Demanding five memories of eight for a verdict was not built. Three may be all that is left of a cell, and a group that has them must still get rid of its dead primaries.

**Cost.** When memories return to a cell that had lost half of them or more, a takeover there may wait half a timeout, and a verdict a whole one. A true verdict of a judge that has just outlived one itself may take up to `Pace::hearsay` and a refresh longer to count where a later sign is known.
