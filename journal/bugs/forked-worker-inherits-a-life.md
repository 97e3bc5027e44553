# A forked worker inherited its parent's life, or its lock

**Showed.** In a review. In C++ each worker took the life of its parent's table, so the pod took them all for one run. In both libraries a child could hang on a lock that another thread had held.

**Found by** a separate review of the fixes of 0.3.0.

**Cause.** Only Python forgot its lives at a fork, and neither renewed its lock.

**Fix.** A child begins with no lives and a new lock.

**Test.** `LifeDeathTest.AForkedChildDoesNotTakeItsParents` and `test_a_worker_that_is_forked_while_a_life_is_taken_can_take_one`.
