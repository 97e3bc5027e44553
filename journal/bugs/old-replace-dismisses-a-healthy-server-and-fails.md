# An earlier release's `replace` dismissed a server, and then failed

**Found by** a model's test of the upgrade to 4e677a79.

**Showed.** The `tenure` of 0.3.0 had a replacement decided in an upgraded pod, could not read the map in the answer, and wrote no folder. The old machine was shut out.

**Cause.** A change did not say which maps its caller can read.

**Fix.** The C++ library says so in `reads_format`, and the pod refuses an addition or a replacement whose caller is too old. Released programs cannot be made to say it. They are known by giving `made_on_map` with no user agent, or with that of gRPC for C++.

**Rejected.** To demand the field of every caller, though the others only pass the map on.

**What is left.** A proxy that sets a user agent of its own hides an old program.

**Test.** `test_a_caller_that_could_not_read_the_map_replaces_nobody`.

**Cost.** One field. A C++ program on generated code that names its map must set it for these two changes.
