# A Python watch that is left by `break` deadlocks its client

**Showed.** A program left `for settled in pod.watch()` by `break`, a few times over. Then every call of every thread hung, with no fault.

**Found by** a separate review of the clients.

**Cause.** A watch and its generator referred to each other, so only the collector ended one. That runs at any allocation, also under the lock of `Stay`, which ending a call took again.

**Fix.** Ending a call takes no lock of ours. And nothing refers back to a `Watch`, so one that is dropped gives up its streams at once.

**Test.** `test_a_watch_that_is_dropped_ends_at_once_and_waits_for_no_lock`.
