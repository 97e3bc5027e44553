# One call of a daemon made a process spin for good

**Found by** a model's test of failovers at 4e677a79.

**Showed.** Without `keepalive`, the process and its leader each took ten times their usual CPU after one call.

**Cause.** `DaemonMonitor::review` compared its own sign with the issued one, whose edition it never copied. So every step had news.

**Fix.** It compares only the one field that it publishes.

**Test.** `EligibilityTest.WithoutKeepaliveADaemonsCallIsNoNewsAndAServeStreamIsNewsOnce`.

**Cost.** None.
