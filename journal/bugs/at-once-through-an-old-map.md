# A value at once went to a drained server, or to no candidate

**Showed.** A process was cut off during `tenure server drain` and `tenure shards`. A later call through it was decided, though the leader had the new map.

**Found by** the separate reviews of 0.2.0.

**Cause.** Only the process that took the call held a value at once against the map.

**Fix.** The leader judges every proposal (`Referee`), by a map at least as new as the log's and the asking process's. In format 1 the asking process also withholds what its own map forbids, since the leader may be of 0.2.0.

**Test.** `OldMap.AValueAtOnce…`, and the planted `kAtOnceIgnoresMap`.

**Cost.** A proposal carries its process's map version. The leader now checks each winner's candidates in the seal, which the asking process used to do.
