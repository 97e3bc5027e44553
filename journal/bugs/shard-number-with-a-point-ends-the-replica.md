# A shard's number with a point ended the replica

**Found by** a model's test of the clients at 9247dd15.

**Showed.** One request for shard `0.0` ended a daemon of the key-value example, and so every daemon that the client tried.

**Cause.** `tenure.Replica` left the conversion of its arguments to the thread of `run`.

**Fix.** It converts numbers and bytes on the caller's thread, and raises `ValueError` there.

**Tests.** `test_a_malformed_call_is_refused`.
