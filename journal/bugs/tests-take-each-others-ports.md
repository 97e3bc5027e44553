# Tests took each other's ports, cores and programs

**Showed.** CI failed once in `test_another_user_who_takes_the_folder_in_ram_stops_no_pod_at_any_boot`, where a `tenure up` exited with 2. Its message was not kept. That is the code for a port in use, so the cause is inferred.
On other days a build linked programs again under running tests, and tests on real pods failed beside simulations.

**Found by** CI.

**Cause.** Pods keep off each other's ports by claims in `/dev/shm`. That test had its own `/dev/shm`, but shared the network, and its two pods could not see each other's claims after a "boot" either.

**Fix.** `tools/isolated` gives every test both a loopback and a `/dev/shm`, and each pod of that test has its own loopback. `tools/test` builds everything first, and runs nothing that computes beside tests that go by a clock.

`test_down_tells_of_a_stop_that_was_not_clean` then failed once on a crowded machine, with a clean stop. I first guessed that a young journal fits under the test's limit of 4,096 bytes, and gave it more to save, but it failed again.
Listing the folder showed that the host makes the deleted reserve anew, with one page, which can hold all that it has left. The test now puts a broken link in its place.

**Cost.** The phases no longer overlap, so `make test` takes some minutes longer.
