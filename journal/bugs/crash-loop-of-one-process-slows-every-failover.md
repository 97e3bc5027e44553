# One process in a crash loop slowed every failover

**Showed.** While one process restarted every 50 ms, another's failover took 1,450 ms and not 430.

**Found by** a separate review of the fixes.

**Cause.** [The brake on mass restarts](overload-feeds-itself.md) counted restarts, and not servers.

**Fix.** A restart within two timeouts of the same server's last does not count.

**Test.** `MassRestart.OfOneAgainAndAgainPutsNothingOff`.

**Cost.** Many processes that all loop so quickly brake the pod only at first.
