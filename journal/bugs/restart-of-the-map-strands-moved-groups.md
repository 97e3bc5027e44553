# A restart of the map buried servers that were only off

**Showed.** Reinstalled servers restarted the first map. The added servers returned, overwrote their notices with it, and stopped, with their groups intact.

**Found by** the separate reviews of 0.2.0.

**Cause.** A restart went on from whatever map was in reach, and its version beat all others.

**Fix.** It needs [a roll call](../../docs/pod-map.md#is-the-map-the-newest), or else the operator's word. A server that a restart has left out all the same keeps its map and its notices, and says so.

**Test.** `LeftOut.*`, `Reinstalled.ServersRestartNoMapThatWouldBuryThoseWhichAreOff` and `Reinstalled.APodThatNeverGrewGoesOnOnTheOperatorsWord`.

**Cost.** A new flag, `--map-is-newest`, where a server is down or reinstalled.
