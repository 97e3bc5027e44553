# A paused gateway wrote for a dead client

**Found by** the fix of [a dead host's queued writes](writes-of-a-host-that-lost-power-replace-its-successors.md), which left it as an expected failure.

**Showed.** A client wrote to a gateway that was paused, and fell silent. Its successor wrote through another. The first gateway woke, and replaced that write.

**Cause.** The gateway took its own pause for its client's, and so for a sign of life.

**Fix.** A thread notes when the gateway did not run for 100 ms. A request that is read within 100 ms of such a stall is dated at its start.

**A rule with no clock was sought.** Fencing by connection is one: whoever has been followed by another writer never writes again. But 0.4.0 lets one writer go from path to path and back, and [that](only-writer-gets-an-io-error-on-its-former-path.md) would get I/O errors.
With that allowed, no rule is complete. A gateway sees the same bytes at the same times if a live client writes after the other's write, and if the network has held a dead client's write until then. NBD gives a server no way to ask.

**Test.** `test_nor_does_one_that_its_gateway_had_yet_to_read`.

**Cost.** A thread that wakes 50 times a second. A client whose turn comes just as a stall ends gets an I/O error, if another wrote during the stall. A later test met that under random faults. It [has been mended](turn-after-a-gateway-stall-gets-eio.md).

**Left.** A write that the network holds, and one within 10 ms and a trip of its successor's. Both were [narrowed later](held-write-replaces-an-attached-successors.md), and the rest is among [the limits](../../docs/known-issues.md).
