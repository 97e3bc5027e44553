# The test of heard strangers assumed a slow machine

**Showed.** `server-strangers` failed in 3 of 4 runs of the timed tests, and in 2 of 5 alone. The first stranger was still heard after 2,100 others had come.

**Found by** a model's runs of the timed tests at 9247dd15.

**Cause.** The test was wrong. A stranger is protected for 250 ms after it was first heard, or in a flood nobody would be heard long enough to make a call. If all 2,100 come within that time, the newest give way, and the limit holds all the same.

**Fix.** The test now counts the strangers that are still heard, which must be at most 2,048 at any speed. It then lets the 250 ms pass, and requires that one more newcomer is heard and that the first is not.

**Test.** `test_thousands_may_wait_to_be_heard_but_fewer_once_they_have_been`.
