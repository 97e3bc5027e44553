# A `leaving` that was passed over put off the failover of the run before it

**Showed.** A daemon with a `ttl_ms` of a second died. Its successor never got healthy, and left. The failover came after 2.3 s.

**Found by** a separate review of the clients.

**Cause.** Every `leaving` that was answered called off the alarm for the daemon's silence, also [one that is passed over](late-leaving-ends-a-newer-run.md).

**Fix.** None does. The silence of a daemon that has left means nothing.

**Test.** `test_a_run_that_only_says_that_it_leaves_puts_off_no_failover`.
