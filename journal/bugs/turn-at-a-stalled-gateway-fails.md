# A turn at a stalled gateway fails

**Found by** a model's test of the clients at 6b0a3bfc.

**Shows.** A client writes during a stall of its gateway, a second after the last writer has left, and gets an I/O error.

**Cause.** The gateway dates the request at the start of its stall, since it might be a dead client's.

**Why it stayed open in 0.5.0.** Take a client that sent its write early in the stall and died, before the other wrote. The gateway wakes to the same bytes in the same socket, so to admit the one write is to lose the other. Only the time of arrival tells them apart.

| Way to learn it | Why not |
|---|---|
| The kernel's time stamps | A Unix stream socket has none, and nbdkit does the reading. A machine that was paused stamps its packets when it wakes, which would let the dead client's write in |
| A second process that watches the sockets | It stalls with the gateway, unless the stall is a signal to that one process |

**Fix.** [Writer numbers](../writer-numbers.md) withdraw the promise that it broke. A connection that was open while another wrote fails, with or without a stall, so the sequence above still gives an I/O error.
A client opens the volume at its turn, and a stall of its gateway then only delays it.

**Test.** `test_a_turn_that_comes_in_a_stall_of_its_gateway_is_taken`, and `test_clients_take_turns_by_attaching_anew` for the refusal.
