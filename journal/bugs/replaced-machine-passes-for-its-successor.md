# A replaced machine passed for its successor

**Showed.** A server was replaced at a new address, and the old machine booted again. At each start its process showed life by its old map, before it read the new one and stopped.
The pod took that for a restart of the healthy successor, whose shards lost their values, once a second under the shipped unit. An old process that had only hung
could also give its storage the tokens of the new machine's. A removed server added a verdict at each start.

**Found by** two separate reviews, of the core and of the operator's tools.

**Cause.** The secret and the id are the same on both machines, and nothing else was asked of a peer. A new map changed whom a process dialled, but not whom it heard.

**Fix.** A link begins with an [introduction](../../docs/fabric.md#one-machine-for-each-server), and whoever knows of a newer map without a place for that address dismisses the dialer, which stops.
Processes tell memory hosts what their map says of addresses. A server that moves must ask for a new cookie for its signals, which goes only to its new address.

To have the old machine remember its end would have left the first boot and the hang, and would keep out one that is given its place back.
To read the notices before the first beat would have delayed every rescue, and both machines would still have fought for one link.

**Test.** `ReplacedMachine.*` in `tests/fabric/directory_test.cc`, and `tests/server/test_old_machines.py`.

**Cost.** One more frame on each new link. To a memory host it has about 20 bytes for each server that was added or replaced. A hello has 12 random bytes, where it had 16.

**Limits.** They are [with the mechanism](../../docs/fabric.md#one-machine-for-each-server).

**Still open.** `replaced-machine-of-the-last-release-passes-for-its-successor`. A process of 0.2.0 says nothing on a link but its id, and until `tenure upgrade` the successor may rightly go back to that release.
It could be kept off the memories afterwards, but would then never read the map that stops it.
