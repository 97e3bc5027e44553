# A turn at a stalled gateway fails

**Found by** a model's test of the clients at 6b0a3bfc.

**Shows.** A client writes during a stall of its gateway, a second after the last writer has left, and gets an I/O error.

**Cause.** The gateway dates the request at the start of its stall, since it might be a dead client's.

**Open.** Take a client that sent its write early in the stall and died, before the other wrote. The gateway wakes to the same bytes in the same socket, so to admit the one write is to lose the other. Only the time of arrival tells them apart.

| Way to learn it | Why not |
|---|---|
| The kernel's time stamps | A Unix stream socket has none, and nbdkit does the reading. A machine that was paused stamps its packets when it wakes, which would let the dead client's write in |
| A second process that watches the sockets | It stalls with the gateway, unless the stall is a signal to that one process |

So the gateway errs towards the I/O error, and the client's write succeeds once it has attached anew.

**Test.** `tests/defects/turn-at-a-stalled-gateway-fails`, which is expected to fail.
