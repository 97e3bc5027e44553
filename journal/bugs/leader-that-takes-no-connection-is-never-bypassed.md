# A leader that took no connection was never bypassed

**Showed.** A leader was at its limit of open files. Calls for its groups failed through every server that had no connection to it yet.

**Found by** the separate reviews of 0.2.0.

**Cause.** Calls went round a leader only if it ignored probes. Those are datagrams, and queries are not.

**Fix.** When an answer is late, `ConnectionChecks` sends that process a query which any process answers at once. After three timeouts with no response of any kind, calls go by mail, through a cell-mate that passes the same check.

**Test.** `Patrol.CallsGoRoundALeaderThatTakesNoConnection`, with a cut that spares datagrams.

**Cost.** The first call through each server waits those three timeouts.
