# One slow read stretched timeouts for good

**Showed.** A process that reached no memory after one slow read ran its timeouts up to 16 times too slowly.

**Found by** the separate reviews of 0.2.0.

**Cause.** The board's last round trip slowed the process's clock at every beat, however old it was.

**Fix.** It lapses after a timeout, on the monotonic clock.

**Test.** `StaleMeasures.ASlowReadDoesNotSlowAProcessForGood`.
