# A restore forgot the pod's timeout

**Showed.** A pod on one machine had a timeout of 400 ms, and had removed a server. `tenure restore --dir` gave it about 52 ms. A separate review noticed it.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** A pod that comes from other machines gets a pace that suits this one. A removed server has an address that leads nowhere, and that was taken for another machine.

**Fix.** Removed servers do not count.

**Test.** `test_a_changed_pod_map_is_restored`.

**Cost.** None.
