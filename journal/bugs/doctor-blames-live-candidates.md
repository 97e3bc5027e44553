# After a loss, `doctor` blamed candidates that were alive

**Showed.** A restored pod held back every shard that had a set. `doctor` said to bring back "what is named below", and named nothing. Its other advice was refused without `--force`.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Status counted those shards with the ones whose candidates are dead.

**Fix.** A group's status names one that is withheld, and `doctor` gives both ways on.

**Test.** `test_doctor_names_the_way_on_for_shards_that_a_restore_left_in_doubt`.

**Cost.** A field in a group's status.
