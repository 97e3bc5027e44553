# A replacement took the majority of the map's log

**Showed.** Two of the map's memories were dead. A third was replaced, and no change worked until `--restart-map`.

**Found by** the separate reviews of 0.2.0.

**Cause.** A replacement looked only at the groups' logs.

**Fix.** The process that leads the map's log for the change holds it to the same rule, by that log's own health.

**Test.** `LastCopies.AReplacementLeavesTheMapsLogItsMajority`.
