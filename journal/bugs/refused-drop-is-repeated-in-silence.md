# A refused drop of a copy was repeated in silence

**Found by** a model's reading of `pod/serving`.

**Showed.** With a value decided at once for a server, `out_of_sync` of that server brought no event until that epoch. If only removed servers would have been left, it never brought one.

**Cause.** The process put the drop off for an epoch, again and again, and told nobody.

**Fix.** It sends `SKIPPED` with the reason, once for each request, and goes on repeating.

**Test.** `test_a_drop_that_the_pod_refuses_is_reported`.

**Cost.** After a refusal, that group's next change of a set waits for a heartbeat.
