# A test of the block device's recovery expects a prompt copy

**Found by** running `block-recovery` at the lowest priority, on one core beside a program that took that core for up to 0.9 s at a time.

**Showed.** `test_copies_in_doubt_wait_for_a_blank_home_that_the_set_lacks` failed in both of two runs, before it had staged its fault.

**Cause.** The test killed the primary, wrote once, and expected both other copies in the set. A takeover waits 30 ms for the second, and with `least_copies = 1` it rightly goes on without it, and brings it back.

**Fix.** The test still demands at once that the dead copy has left the set, and then waits for the other two. Three runs under the same load passed.
`block-one_volume_b` passed five runs on a starved core once the tests waited with `poll`, so no second cause was found there.
