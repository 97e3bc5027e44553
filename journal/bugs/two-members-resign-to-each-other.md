# Two members resign a shard to each other for as long as one is cut off

**Seen** in the first run of the key-value store's fault test. One daemon was cut off from the other daemons, but not from the pod. One shard then took no write for a minute, though two of its three homes could reach each other. No daemon logged anything.

**Cause.** A primary gave way only if dropping its silent copies would leave fewer than `min_copies`.

1. The primary that was cut off gave up on one copy a tick before the other. So it counted the second as kept, and made the set itself and a copy that it could not reach.
2. Each of those two would then keep only itself, so each resigned to the other. A tenure must last 1 s before it drops its last companion, and each ended after 0.5 s.

The simulator had missed it because it checks progress only after the faults have ended.

**Fix.** The count was a guess at who can be reached, so the primary now asks. While a member is silent it pings the shard's members and homes, and it gives way unless `min_copies` of them have lately replied. A home outside the set counts, since it can be filled.
Only a reply counts, because a daemon that cannot send may still hear the others.

Giving way only once for each version of the set would also have ended the round. But the shard would then have stayed with the server that was cut off half of the time.

**Tests.** `APrimaryThatIsCutOffKeepsNoCopyMerelyBecauseThatFellSilentLater` and `AMemberThatReachesAnotherHomeGoesOnWithoutTheOneThatIsCutOff` fail without the fix.
