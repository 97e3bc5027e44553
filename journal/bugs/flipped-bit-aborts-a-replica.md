# A message with a flipped bit aborts a replica

**Found by** a model's test of the clients at 9247dd15.

**Showed.** With one message in 100 altered, a primary aborted twice in `send_writes`. A flipped bit in a write's data would have gone to one copy unnoticed.

**Cause.** Messages had no checksum. And a primary believed any report, so it went back to resend writes that it had long forgotten.

**Fix.** Each message ends with a checksum of its bytes, its sender and its receiver. One that fails is dropped, with a line for the log. A copy that reports a place from which the primary cannot go on is cut off, and then dropped and filled like one that has restarted.

**Cost.** Nine bytes for each message, and one pass of XXH3 at each end.

**Test.** `test_a_message_that_is_damaged_or_misdelivered_is_dropped_and_logged` in `tests/clients/test_replica.py`, and `tests/fuzz/replica_fuzz.cc`, which alters messages behind the checksum.
