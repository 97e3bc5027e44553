# Forced sets that waited blocked all later changes of sets

**Found by** a model's test of the core at d9f2a862.

**Showed.** After many forced sets during a daemon's absence, a healthy group took no change of a set until it had a new leader.

**Cause.** The leader dropped such a request unanswered, and so never gave its room back.

**Fix.** It [waits for the primary](forced-set-passes-a-primary-whose-process-has-just-hung.md) in a queue, and is answered entry by entry when its time is up.

**Test.** `AddedCopy.ThatWaitsInVainHoldsUpNoOtherEntryOfItsCall`.

**Cost.** None.
