# A table ended at a passing refusal, while its KeepAlive went on

**Showed.** A slip lowered a daemon's role for a second. Its table ended for good, and its server went on gaining shards that nobody served.

**Found by** a model's test of the clients at 54c72496.

**Cause.** A watch took PERMISSION_DENIED for final. KeepAlive and Serve do not.

**Fix.** In both libraries a watch that has been let in stalls at a denial, and tries again.

**Test.** `Watch.OutlivesADenialOnlyOnceItHasBeenLetIn` and `test_a_watch_that_has_been_let_in_outlives_a_denial`.

**Cost.** None.
