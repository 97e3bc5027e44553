# An endless timeout ended at once in Python

**Showed.** With `Client(timeout=float("inf"))`, or `sys.maxsize`, every call raised `DEADLINE_EXCEEDED` at once.

**Found by** a separate review of the clients.

**Cause.** The time that was left went to gRPC as it was, and overflowed there. `Primaries.wait_for` gave its own to a lock, which has a limit too.

**Fix.** To both, a wait of over a year is one with no limit.

**Test.** `test_a_timeout_may_be_endless`.

**Cost.** None.
