# A dead client's write replaced a block that was written again

**Found by** a model's test of the clients at 4e677a79.

**Showed.** A successor wrote a block with the bytes that it already had. That was acknowledged, and a dead client's late try then replaced it.

**Cause.** The gateway took equal bytes for success though nothing had been written. So the count that the late try named stayed good.

**Fix.** Equal bytes count only if the count has risen by one since the client's own. A client learns the count before it first writes, and [changes the ticket](dead-clients-write-lands-after-its-successor-has-read.md) in doing so.

**Test.** `test_a_dead_clients_late_try_is_not_written_under_its_successor`, the cases `rewrites`.

**Cost.** That of [the count for each client](writes-of-a-host-that-lost-power-replace-its-successors.md).
