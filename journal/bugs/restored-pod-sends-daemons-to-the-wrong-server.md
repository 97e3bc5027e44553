# A restored pod sent daemons to the wrong server

**Showed.** After the restore of a pod that had once removed a server, each daemon above that one dialed its neighbour, and ended.

**Found by** a model that followed the manual at 4e677a79.

**Cause.** The new `pod.json` left removed servers out, and every client takes a place in its list for an id.

**Fix.** A removed server keeps its place, and is marked `removed`. That also mends programs that users have written.

**Test.** `test_a_removed_server_keeps_its_place_in_the_new_pod_json`.

**Cost.** None.
