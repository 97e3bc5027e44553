# A stream outlived its deadline

**Found** by a review of 0880c872.

**Problem.** A watch with a `grpc-timeout` went on for as long as its client sent no reset, as when the client is frozen.

**Cause.** The deadline only bounded how long a unary call waited for the pod. No timer ended a call, and a timeout of over a day was ignored.

**Fix.** Each call with a deadline has a timer, which ends it with `DEADLINE_EXCEEDED` and cancels its work. If the status cannot leave within 250 ms, because the client's window is shut, the stream is reset.

**Test.** `tests/server/test_deadlines.py`.
