# A turn just after a gateway's stall got an I/O error

**Found by** a model's attempt to break [the fix of a paused gateway](paused-gateway-writes-for-a-dead-client.md).

**Showed.** A client wrote 30 ms after its gateway's stall had ended, and failed. Another had written during the stall, and left.

**Cause.** That fix dated all that is read within 100 ms of a stall at its start. nbdkit does not show a plugin whether a socket was empty.

**Fix.** Linux does: `/proc/self/task/TID/syscall` says that a connection's thread sleeps in reading a request's header. From 2 ms after a stall the gateway looks, and dates no request before it saw that.

**Tried or weighed.** A shorter window would lose a write on a crowded machine, where a thread may be slow to read. The first version looked for `recvfrom`, and nbdkit 1.32 calls `read`.

**Test.** `test_a_turn_that_comes_just_after_a_stall_of_its_gateway_is_taken`. `test_a_first_write_that_lay_in_a_stalled_gateway_does_not_replace_a_later_one` holds the other side.
The first test once passed over I/O errors. It now sends one write, which must be done, and stages the stall again only if the gateway has not run within 30 ms of the signal.

**Cost.** None outside those 100 ms.

**Left.** A request that comes before the first look cannot be told from one that lay there. Where the gateway may not read that file, as after `nbdkit --user`, or NBD runs over TLS, the window is still 100 ms. Both err towards an I/O error.
The first is [still open](turn-at-a-stalled-gateway-fails.md).
