# The example who-owns took a word for shard 0

**Showed.** By reading: `who-owns abc ...` would print the primary of shard 0.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** `atoi` has no errors.

**Fix.** It refuses what is not a number.

**Test.** `test_a_project_builds_with_find_package_and_asks_a_pod`.
