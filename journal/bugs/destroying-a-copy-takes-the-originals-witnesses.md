# Destroying a copy of a local pod took the original's witnesses

**Showed.** The next SIGKILL then cost the original all its votes.

**Found by** the separate reviews of 0.2.0.

**Cause.** The folder in RAM was removed by the pod's id alone. The sweep of claims did the same to a pod that had been moved while it ran.

**Fix.** The folder stays while its claim names another directory that has the pod, or cannot be read, or while any host holds a witness in it.

**Test.** `test_witnesses_outlast_a_copy_that_is_destroyed_and_a_move`.
