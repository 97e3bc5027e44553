# A cell that took no connection was never bypassed

**Showed.** A whole cell took datagrams, but no connections from other cells. Calls for its groups failed through every server outside it. An attempt to break
[the fix for one such leader](leader-that-takes-no-connection-is-never-bypassed.md) found it.

**Cause.** Mail needs a process on the cell's board that the asker can reach. An outsider came only if the cell ignored probes.

**Fix.** A router that finds no connection into a cell refers its requests to the next leader on the ring that it reaches. One that is referred a request, and cannot connect either, goes to that board and mails it.

**Test.** `CellWithoutConnections.*`, in `tests/sim/patrol_test.cc`.

**Cost.** The first call through each server waits for nine to twelve timeouts of checks. Nothing is sent while answers come in time.

A separate review of this fix found that [a second visitor is crowded out](second-visitor-is-crowded-out.md).
