# The writes of a host that lost power replaced its successor's

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** Writes waited for a second copy. Their client lost power, and closed nothing. Its successor's write was acknowledged, and the dead client's queue then landed on top of it.

**Cause.** The gateway took an open socket for a live client, and gave each queued write the newest count. All its clients shared that count.

**Fix.** Each client has its own count (`attachment.cc`). It takes up others' writes only if they are older than a request that is known to be new, which is one that ends a pause of 250 ms.
So the primary says how old the last write is. The copies keep that in an attribute of their files, by the clock that starts at boot, so that it outlasts a failover and a restart. No two machines' clocks are compared.

**Tried or weighed.** To fail an older client for good is simpler, but ends hosts that take turns, and clients with two paths.
The first version knew no ages, and took up only a count that came within 250 ms. A lone client with two paths would then have had an error whenever it changed paths in a failover.
The second looked at the count only after a pause, and such a client had errors within 30 s of a random run. The last had none in three runs with 916 faults.
The time was first in the file's head, and equal copies then had unequal files.

**Test.** `test_queued_writes_of_a_silent_client_do_not_replace_its_successors`, at one gateway and at two. `test_attached_clients_take_turns` and `test_a_client_takes_its_turn_during_a_failover` hold the other side.

**Cost.** Of two clients that write at once, one gets I/O errors, so the gateway no longer offers NBD's multiple connections. The first write after another client's takes 250 ms more.
The first after a pause takes one more round trip. Attaching takes up to a second while the volume waits. A gateway has a connection for each client. Each write also sets that attribute.

**Left.** nbdkit shows a plugin no request until it has read it, and NBD's requests have no time. So one that was held up before the gateway read it, on the network or in a paused gateway, looks like that of a live client whose turn has come.
A client that attached while its gateway could not reach the volume takes the first count that it hears. And a successor that only reads cannot be told from a reader beside a live writer. Each needs a dead client whose socket stays open.
The case of [a paused gateway](paused-gateway-writes-for-a-dead-client.md) has been mended since.
