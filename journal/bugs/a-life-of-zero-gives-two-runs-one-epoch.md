# A life of 0 gave two runs one epoch

**Showed.** Two runs that sent an explicit `life` of 0 got the same token.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** [The refusal of nameless runs](bare-watches-give-two-runs-one-epoch.md) asked only whether the field was there.

**Fix.** 0 names no run. The test is `test_a_writers_watch_of_one_server_names_a_run_or_says_that_it_looks_on`. It cost nothing.
