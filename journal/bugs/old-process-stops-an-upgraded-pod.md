# A process of 0.2.0 did not stop in an upgraded pod, and stopped the pod

**Showed.** After `tenure upgrade`, server 0's process was started from the old package. It kept running and claimed its cell's groups, whose logs it could not read. The others deferred to it, so no epoch settled.

**Found by** a separate review of the operator's tools.

**Cause.** 0.2.0 stops when it decodes a map of a higher format. But a map of format 2 has more fields, so it took each for damaged. The made-up next release of `tests/upgrade` left the map as it was.

**Fix.** Whoever asks for the map says which format it reads, and 0.2.0 says so by its silence. One that is too old gets a stub: the fields of format 1, and the true format.
It stops, and [may keep the stub](old-process-forgets-that-it-is-too-old.md), which then bars its next start too. A release that reads the format ignores that file, since it lacks the stamps and swaps of its version.

**Test.** `test_a_process_of_the_last_release_stops_in_an_upgraded_pod` in `tests/upgrade`.

**Cost.** A field in a message. Its server loses the map that it had kept, and learns it anew.
