# An interrupted change of lists stayed half done

**Showed.** The process that had taken `tenure shards` died after one group had decided. The library's second try was told that it "did nothing", and half of the lists never followed.

**Found by** a model's test of the operator's tools in disasters at 4e677a79.

**Cause.** The first try's stamp overtook the second.

**Fix.** The map's stamps end with a digest of the last lists that were begun. A try with those very lists can undo nothing, so it goes on, and is never told that nothing has changed.
If other lists came in between, it is still overtaken, and its reason says that some of the lists may be set. The test is `LateChanges.FinishTheListsThatTheirFirstTryHasBegun`.

**Left aside.** An id for each call would need a new field that no existing caller sends.

**Cost.** Up to ten bytes in the map.
