# On a narrow link a client took its own traffic for a death

**Showed.** At 10 or 20 Mbit/s a read of 250,000 shards moved from server to server until its deadline. With one address it took 2 s.

**Found by** the separate reviews of 0.2.0.

**Cause.** The ping waits behind the answer. Python's patience was fixed, and C++ forgot its lenience a second after a move.

**Fix.** Each move from a silent server doubles the patience, and the ping's own deadline with it. It shrinks only when the repeated calls have ended, and pings have been prompt for a second.

**Test.** `GoingOn.AReadEndsThoughPingsWaitBehindItsAnswer`, `test_a_read_ends_though_pings_wait_behind_its_answer`.

**Cost.** Such a read is begun a few times, and takes about twice as long as it need. Meanwhile a real death is noticed later.
