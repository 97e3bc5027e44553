# Adding an authority moved shards

**Showed.** With 100 clients, a reload had a healthy storage daemon declared dead.

**Found by** the separate reviews of 0.2.0.

**Cause.** Any change of `ca.pem` closed every connection, and the daemon connected again behind all the others.

**Fix.** A connection is closed only if its handshake relied on an authority that is gone. One whose handshake was under way is judged at its first byte.

**Test.** `test_a_change_of_authorities_closes_only_what_a_retired_one_vouched_for`.
