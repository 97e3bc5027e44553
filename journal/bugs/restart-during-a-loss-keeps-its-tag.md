# A server that restarted during a loss kept a client's tag

**Showed.** A process restarted while its group waited for a recovery. Afterwards its shard still read with tag 77.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The first seal after a loss notes every incarnation, since all tokens are new anyway. So no failover followed, and only a failover reset tags.

**Fix.** That seal gives tag 0 to the shards of each server whose incarnation is new. After a restore that is every server.

**Test.** `SealTest.AServerThatRestartedDuringALossKeepsNoTagAndIsRenewedOnce`, which also fails if that seal does not note the incarnation.
