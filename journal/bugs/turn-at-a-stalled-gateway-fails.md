# A turn at a stalled gateway fails

**Found by** a model's test of the clients at 6b0a3bfc.

**Shows.** A client writes during a stall of its gateway, a second after the last writer has left, and gets an I/O error.

**Cause.** The gateway dates the request at the start of its stall, since it might be a dead client's.

**Open.** A fix needs the time at which the kernel received the request. None was tried.

**Test.** `tests/defects/turn-at-a-stalled-gateway-fails`, which is expected to fail.
