# A volume waits while no copy in sync has a process on its own server

**Showed.** The processes of a volume's three homes were killed, and it went on. Then one of its daemons died, and it hung until one of those processes returned.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The pod names only a server whose own process lives, and only the present tenure changes a set.

**Fix.** **Open.** Three ways were weighed, and none was built. The last primary could change the set while the shard is vacant. That takes back what `DEPOSED` promises, and does not help if the primary is the one that dies.
Servers without copies could stand last in the set, as primaries for others' disks. The pod would then count them as copies in sync, and let the last real one be removed.
The sound way is a `KeepAlive` and a run's watch through another server's process. That needs signs of life for daemons, apart from their processes', and an order of runs that all processes share.

**Test.** `tests/defects/volume-with-no-process-at-home-cannot-fail-over`, which is expected to fail.
