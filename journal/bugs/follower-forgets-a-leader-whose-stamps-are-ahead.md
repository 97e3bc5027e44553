# A follower forgets a leader whose stamps lie in the future

**How it showed.** In `--kind clocks`, seed 603 at the time, every read through one follower was `UNAVAILABLE` in a pod at rest.

**Cause.** A pulse whose stamp lies in the future is dated by the last read of the same memory. While members are missing, a loop reads the memories in turn, and so each of them less often than once a timeout.
If those reads saw each new pulse first, the leader's claims never counted, and the follower cleared its routes.

**Fix.** A claim counts while the pulse thread sees its process pulse, whatever its stamp.

**Test.** `WildClocks.KeepThePromisesInAThousandStorms`.
