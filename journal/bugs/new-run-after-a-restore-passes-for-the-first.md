# A new run after a restore passed for the first

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** The backup was older than the daemon's first run. Its second dropped both other copies with no takeover.

**Cause.** The count of runs goes back with the log.

**Fix.** In a group that has had a loss, every tenure needs its takeover.

**Test.** `test_after_a_restore_added_shards_drop_copies_once_they_are_taken_over`.

**Cost.** None for a daemon that follows the guide.
