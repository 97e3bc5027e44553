# One slow read made equal copies differ

**Showed.** After a recovery and a restart, a volume never served if one disk was late once in each pass, and the log told the operator to remove a
file. A refill started over for ever in the same way.

**Found by** the separate reviews of 0.2.0.

**Cause.** Digests had the timeout of a client's write, and a late one counted as a different one.

**Fix.** The comparison waits as long as for a first answer, and tells a copy that went away from one that differs. The patience for a refill doubles
each time that it runs out, up to 2 s.

**Test.** `test_equal_copies_in_doubt_are_served_though_one_disk_is_slow` and `test_a_copy_with_a_slow_disk_is_refilled_in_the_end`.

**Cost.** While a slow copy is refilled, clients wait for it too.
