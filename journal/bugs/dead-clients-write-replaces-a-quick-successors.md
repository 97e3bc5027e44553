# A dead client's write replaced a quick successor's

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** A write waited behind a dead link. The former writer wrote 100 ms later, and lost that when the link returned.

**Cause.** Writes up to 250 ms after a request passed for earlier ones, to allow for the reply's trip.

**Fix.** The gateway bounds the write's time by when its try left and when the reply came, and asks again if that leaves a doubt.

**Test.** `test_a_silent_clients_write_does_not_replace_a_quick_successors`.

**Cost.** Up to two more round trips when the writer changes. A write within 10 ms of the request, and the gateway's shortest trip of three, still passes for an earlier one.

**Not taken.** With no allowance at all, clients that take turns at once would get errors, since ages are whole milliseconds and travel.
