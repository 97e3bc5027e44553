# A cold start never ended while one process kept restarting

**Showed.** With `keepalive`, one dead server and one process that restarted every 3 s, no shard got a primary.

**Found by** the separate reviews of 0.2.0.

**Cause.** The wait began again whenever more daemons had called than at the last look, so the same one was "a further one" after each restart.

**Fix.** Each server counts once.

**Test.** `Waits.AColdStartEndsThoughOneProcessKeepsRestarting`.
