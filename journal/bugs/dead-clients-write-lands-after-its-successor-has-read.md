# A dead client's write landed after its successor had read

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** The only client read two values of a block, and had written nothing.

**Cause.** Only a write raised the count that a late try names.

**Fix.** A write also names a ticket. The primary raises it when a client attaches or ends a pause, and draws a new one at each takeover. A gateway takes the new ticket only for a client that is still there.

**Tried or weighed.** An empty write at each attachment would wait for a second copy, where reads must go on. It would also make each reader look like a second writer.

**Test.** `test_a_dead_clients_late_try_is_not_written_under_its_successor`, for a successor that attaches before and after, and a gateway that dies or lives.

**Cost.** A write takes one more round trip after a takeover or another client's arrival. There is a new kind of request, so daemons must be upgraded before gateways.
