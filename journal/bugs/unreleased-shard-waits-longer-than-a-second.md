# The manual gave the wait for a release wrongly

**Showed.** With a timeout of 1 s, a shard that nobody released moved after 5 s. The manual said 1 s, and the event's `within_ms` had it right.

**Found by** a model's record of a whole pod under stress at 4e677a79.

**Cause.** The wait is the pod's patience, which grows with the timeout. A shorter one would take shards from daemons that may rightly stall for that long.

**Fix.** The manual gives the rule. No code changed, so there is no new test.
