# In a pod that had ever had a loss, a blank machine stayed among the copies in sync

**Showed.** `tenure server replace --force` left the server in every set of a group that had once been recovered or restored. Where the doubt had long ended, the blank machine could be named, and drop the others.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** It spares sets that are in doubt, since a change would end that, and told them by `lost_through`, which stays for ever.

**Fix.** The group's leader chooses the sets to change, and knows which are still in doubt.

**Test.** `test_a_forced_replacement_leaves_every_set_and_ends_no_doubt`.
