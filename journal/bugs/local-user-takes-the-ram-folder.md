# Another user kept both daemons from starting

**Showed.** Whoever made `/dev/shm/tenure-PODID` first after a boot had both refuse to start.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** Anybody may make a folder there, and the name can be foreseen.

**Fix.** The daemons then use a folder of their own beside it, with a random name, and find it again by its owner. Moving to `/run` would have left existing pods open to this, would need root, and in a container is often not in RAM.

**Test.** `test_another_user_who_takes_the_ram_folder_stops_no_daemon`.
