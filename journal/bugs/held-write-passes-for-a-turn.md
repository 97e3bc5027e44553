# A held write passes for a live client's turn

**Found by** the fix for [successors that have detached](held-write-replaces-a-detached-successors.md), which left it open.

**Shows.** A write is held up on its way to the gateway, and its client dies. It replaces a later write in two cases.

1. It is that client's first write, and the later writer had attached before it.
2. It comes through a tunnel to the gateway's Unix socket, and the later writer's gateway has fallen silent without a farewell.

**Cause.** Each case has a twin in which the client lives, and sent its write just before it came. Every program gets the same bytes at the same times in both, so any rule refuses both or neither.

The first twin is a standby, or the target of a live migration: it attaches, the writer goes on and stops, and the standby writes.
The second is a host that takes its volume back on its old connection once the other host and its gateway have died. The proof of [a rewritten block](dead-clients-write-replaces-a-rewritten-block.md) does just that.

**Fix.** [Writer numbers](../writer-numbers.md) forbid both twins: a connection writes only if nobody else has since it opened. 0.5.0 had turned that down, since no client can then stand by with an open connection.

**Test.** `test_nor_does_a_first_write_replace_one_of_a_writer_that_had_attached_earlier`, and `test_nor_that_of_one_whose_gateway_has_died` over a Unix socket.
