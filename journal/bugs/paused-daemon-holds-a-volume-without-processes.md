# A paused daemon held a volume that had no processes

**Found by** a model's test of the clients at 6b0a3bfc.

**Showed.** With timeouts of 100 ms, a write took 5.1 s, though an interim primary served after 1.3 s.

**Cause.** A gateway gave a try up early only if its table changed, and that named nobody throughout.

**Fix.** A home that is only a guess gets `keepalive_ttl_ms` and `copy_timeout_ms` to answer, and half as much again after each silence. After an answer it gets half as much again as that took, so a slow primary is still heard.
The same write now takes 1.27 s, where the interim primary serves after 1.28 s by its log. Doubling was weighed, but can add as much again as the outage took.

**Test.** `test_a_write_does_not_wait_out_a_silent_home`. Without the fix no such write takes under 5 s.

**Cost.** While the table names nobody or is out of date, a request that is much slower than the last is sent again, on a new connection.
