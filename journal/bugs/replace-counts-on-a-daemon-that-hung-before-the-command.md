# A replacement counted on a storage daemon that had hung before the command

**Found** by a model's attempt to break the roll call of 0.5.0.

**Problem.** In a pod with `keepalive`, the daemon of one of two copies hung. Within its ttl the other server was replaced, unforced, and the set kept only the hung copy. Drains, removals and `ok-to-stop` counted it too.

**Cause.** [The roll call](replace-counts-on-a-copy-that-died-before-the-command.md) heard processes and memories. Only a server's own process knows when its daemon last called, and nobody asked it.

**Fix.** The roll call asks each process, and counts a server's copies only once its daemon has called after that process's first answer. It waits for a daemon for as long as that is on time and the caller's deadline allows.
A refusal names a daemon that it could not wait for.

**Not chosen.** The time of the last call could lie in the process's beat, but any change of a beat wakes every cell-mate.

**Test.** `SlowDetector.NorOnACopyWhoseDaemonDid`, and `test_a_check_waits_for_daemons_that_call_seldom`.

**Cost.** With `keepalive`, a check lasts until the slowest daemon's next call, and sends each process a few datagrams. If those are blocked it uses connections. A server that the asked process cannot reach by message does not count. Two new messages.
