# A turn just after a gateway's stall gets an I/O error

**Found by** a model's attempt to break [the fix of a paused gateway](paused-gateway-writes-for-a-dead-client.md).

**Showed.** A client wrote 30 ms after its gateway's stall had ended, and failed. Another had written during the stall, and left.

**Cause.** That fix dates all that is read within 100 ms of a stall at its start. nbdkit does not show a plugin whether a socket was empty.

**Fix.** **Open.** The cause stays, since without it an acknowledged write is lost.

**Test.** `tests/defects/turn-after-a-gateway-stall-gets-eio`, which is expected to fail.
