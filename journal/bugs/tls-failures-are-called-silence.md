# A failure of TLS was reported as silence

**Found** by a review of 0880c872.

**Problem.** With expired certificates or the wrong `ca.pem`, a command said that no server answers because "it is silent".

**Cause.** After its first round, a search pings with calls that wait for a connection. Those ended at their deadline, and that error replaced the handshake's.

**Fix.** A call that reaches its deadline without a connection reports the channel's last error. A search keeps a failure of TLS until that same server gives another error, so one silent server cannot hide it.

**Test.** `test_a_command_that_waits_still_says_that_tls_has_failed`.
