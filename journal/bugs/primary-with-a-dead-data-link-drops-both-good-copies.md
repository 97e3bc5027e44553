# A primary with a dead link dropped both good copies

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** The primary lost the daemons' network and kept the pod's. It made itself the only copy, and the volume hung even after it was killed.

**Cause.** It dropped whoever was silent.

**Fix.** If fewer than `least_copies` answer, and the pod has not found the others dead, it leaves the set alone and proposes the next silent member.
It goes on alone only once it has done that, and a gateway has reached it since. So reads go on where no copy reaches another, and of two members the one that clients reach wins.

**Tried or weighed.** To leave the set to the silent members needs no proposal. But they may be dead or blank, and the only good copy would then be out of the set.

**Test.** `test_a_primary_whose_link_is_dead_passes_the_volume_on`, with three members and with two. `test_reads_go_on_though_no_copy_reaches_another`.

**Cost.** Reads wait for about four timeouts and a tick for each member that the volume passes. An idle volume whose members cannot reach each other goes round until they can.
The pod does not send a proposed shard home by itself. With `least_copies = 1` the primary goes on alone, as before.
