# One client held every place of a server

**Showed.** 8,192 replies that were not read, or 32,768 calls whose requests never came, had every other call refused, also those of an admin.

**Found by** the separate reviews of 0.2.0.

**Cause.** A call kept its place until its reply was taken, and a full server always refused the newcomer. Pings and `KeepAlive` had small budgets that anyone could use up.

**Fix.** A place returns when the reply is made. `Places` has whoever holds the most give way, by role and then by connection, for streams, calls, entries and watches. `KeepAlive` has streams of its own and goes ahead of other calls, and pings share one look at the Node.

**Test.** `PlacesTest.*`, and `tests/server/test_crowding.py`.

**Cost.** A full server may end a call or a watch that it had taken.
