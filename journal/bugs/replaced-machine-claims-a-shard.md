# The daemon of a replaced machine claimed a shard

**Found by** a model's reading of `methods.cc` at 0880c872, and then staged.

**Showed.** A server was given a new machine with `--keeps-data`, and the new process died. A daemon at the old machine's address claimed the server's shard, and became its interim primary with the old disk.

**Cause.** A process checked a daemon's address only against its own machine. An interim primary calls another server's process, so its calls skipped the check, and the guide asked daemons to check themselves.

**Fix.** The process compares the caller with the address that its pod map has for that server. It looks names up in the fabric's address book, so that no call waits for a name server.
The leader puts a call off if a later map than that process's may have replaced the server.

A process does not know another server's `daemon_hosts`. So a daemon that calls from another address must be listed at the processes that it calls.

**Not chosen.** To refuse only a server's former addresses. The map does not keep them, and a clone would pass. To have the daemon show its machine's number, which one that starts while its process is dead has no way to learn.

**What is left.** As with `Serve`, an old daemon passes if it has the new machine's address, or one that is listed. An old address can also pass for the few seconds in which a process still has it for the server's name.

**Tests.** `tests/server/test_foreign_interim.py`, `DaemonHosts.AnInterimPrimaryCallsFromItsOwnServersMachine` and `RulingsTest.AClaimWhoseAddressWasCheckedBeforeAReplacementIsPutOff`.
