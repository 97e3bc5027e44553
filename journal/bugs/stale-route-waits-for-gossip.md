# A stale route waited for a round of gossip

**Showed.** After a short cut during a hand-back, calls waited for up to 97 ms at 48 servers, and 957 ms at 1,000.

**Found by** the separate reviews of 0.2.0.

**Cause.** A former leader dropped requests without a word.

**Fix.** It answers with the route that it knows, and the version of its map.

**Test.** `Patrol.AFormerLeaderSaysWhoLeadsNow`.
