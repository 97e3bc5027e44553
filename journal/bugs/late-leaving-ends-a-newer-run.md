# A run that was leaving ended its successor

**Showed.** A daemon never got through to its process. It was stopped, and its last request, `leaving`, came after the next run had called. That run was told to stop, and the server lost its shards. A separate review suspected it.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Any life that the process had not met counted as the newest.

**Fix.** A run whose first word is `leaving` has nothing to give up. If another has called, it is answered and passed over.

**Test.** `test_a_run_that_only_says_that_it_leaves_ends_no_other`.

**Cost.** If that run was the newer one, its dead forerunner is missed only after its `ttl_ms`, as if no other had started.
