# An addition was answered while the daemon reconnected

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** The primary's stream had broken. A list was `DECIDED`, and for seconds the daemon went on with its old set.

**Cause.** A seal renewed the tenure, but a token that nobody has heard fences nothing.

**Fix.** A process says in its sign that the stream is broken. The tenure then ends only after the daemon is back, or by a failover.
It is still open for a daemon whose process is dead: the shard may have no primary that could fence its copies, and to refuse `--force` then would bar the very case that it is for.

**Test.** `Served.AnAdditionIsNotAnsweredWhileThePrimarysStreamIsBroken`.

**Cost.** The operator's call is `UNAVAILABLE` meanwhile, and must be repeated.
