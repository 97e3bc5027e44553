# Until `tenure upgrade`, a leaving primary could not drop its dead peer

**Showed.** In format 1 the set was {X, Y}, X was leaving, and Y died. The list {X} was never taken, so the volume took no write. Y barred the upgrade.

**Found by** a separate review of the operator's tools.

**Cause.** Such a list waits for a map by which no server is removed. In format 1 any map that has a server leaving may be followed by its removal.

**Fix.** A leader reports the list that it holds. In format 1 the reconciler calls the removal of those servers off, and leaves them drained.

**Test.** `LastStepInFormat1.LetsALeavingPrimaryDropItsDeadPeer` and `IsCalledOffForAListThatReliesOnTheServer`.

**Cost.** A group's status has a new field. Such a removal must be repeated, as its command says. A reconciler of 0.2.0 calls nothing off.
