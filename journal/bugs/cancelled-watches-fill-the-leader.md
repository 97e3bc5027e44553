# Cancelled watches filled their leader

**Showed.** Watches of coming epochs that were opened and cancelled made a leader refuse reads and proposals through every server.

**Found by** the separate reviews of 0.2.0.

**Cause.** Each left a request at the leader for up to 64 ticks, in the same room as all other requests. A cancelled watch also gave its place in the ration back at once, and left a timer for up to a minute.

**Fix.** Nothing is asked for until it is two epochs away. That request is kept and shared though its watches are cancelled, and one for an old epoch keeps its place until it is answered. Watches have room of their own at the leader. A watch's timers end with it.

**Test.** `GreedyReaders.CancelledWatchesLeaveLittleWithTheLeaders` and `AnOldTableKeepsItsPlaceInTheRationThoughItsWatchIsCancelled`.
