# A fork named a record that had lost

**Showed.** The newest record in any buffer had lost to an entry of the same size, which a log held. The fork after that entry named the loser as decided, so
that a later recovery with a hole there could have kept it.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A record names the newest one before it if that ends where it starts. Before a fork, that one need not have been decided.

**Fix.** A fork names it only if the log that is kept ends with it.

**Test.** `Holes.AForkDoesNotNameARecordThatLost`.
