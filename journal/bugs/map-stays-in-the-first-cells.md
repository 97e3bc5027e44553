# The pod map's log stayed in the pod's first cells

**Showed.** A pod that began with one cell kept all of its map's log there, however it grew. The loss of that cell then lost the map.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Map replicas were chosen only to fill vacancies, and members were spread only over racks.

**Fix.** The reconciler exchanges a spare wherever that spreads the map replicas over more cells, and the log spreads its members over cells before racks. Each step makes the spread strictly better, so it comes to rest.

**Test.** `MapRepair.SpreadsOverCellsThatAreAddedAndThenRests`.

**Cost.** A few versions of the map after each growth.
