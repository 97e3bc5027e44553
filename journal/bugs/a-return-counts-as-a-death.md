# A return counts as a death

**Found by** counting probes by their callers, while 251 of 500 servers restarted. A fifth were checks of fan-out caches, which only a death should bring.

**Showed.** In a pod with storage daemons, every restart of a dead server made all cells send rounds at the pace of a failover, and made every process probe its cache.

**Cause.** A dead server's last sign still shows a daemon that calls. The first sign of its new process shows none, and that was taken for the daemon's death.

**Fix.** A server that is already dead cannot lose its daemon.

**Tests.** `MembershipTest.TheReturnOfADeadServerIsNoDeathThoughItsDaemonHasYetToCall` failed before.
