# An `out_of_sync` was dropped without `SKIPPED`

**Found by** a model's test of the clients at e258ea16.

**Showed.** A daemon called `out_of_sync` and then `taken_over`, while a change of that group was under way. The shard got no event, so the daemon waited for ever.

**Cause.** The process asked whether the shard had been taken over when the drop's turn came, and not when the drop did.

**Fix.** It compares the two requests' ids.

**Test.** `Served.ADropIsSkippedThoughTheTakeoverComesWhileItWaits`.

**Cost.** Eight bytes for each tenure.
