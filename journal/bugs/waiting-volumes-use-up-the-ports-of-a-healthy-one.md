# Waiting volumes used up the ports of a healthy one

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** Twelve volumes without a primary left a socket in TIME_WAIT on every port. A healthy volume then hung at its next failover.

**Cause.** The gateway dialled the next home a millisecond after each refusal. A primary whose takeover waits dials every home, each 10 ms.

**Fix.** Whoever dials ends the connection with a reset, which holds no port. That mends the daemons too. The gateway's pause also grows, to 50 ms.

**Test.** `test_a_volume_that_waits_holds_no_ports`. In the first case, 45 s left 2 sockets in TIME_WAIT, against 48,000 and 53,000.

**Cost.** A wait ends up to a 32nd of its length later, and at most 50 ms.
