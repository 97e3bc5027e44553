# A standby of a pod with a removed server decided epochs again

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** Its servers could be told to begin one at a time. It later started with no command, and gave a second value to an instance of another restore.

**Cause.** Two fixes collided. `pod.json` had come to list removed servers, and the guard against a piecemeal beginning counted them, so it never held.

**Fix.** The commands that begin a pod pass over removed servers.

**Test.** `test_a_restored_pod_begins_with_most_of_the_servers_that_it_still_has`.

**Cost.** None.
