# Python's hedged requests went to servers that were gone

**Showed.** A client outlived the removal of four servers that it had learnt of. In a later cut between two cells, 6 of 22 reads were `UNAVAILABLE`, which a new client had answered.

**Found by** a separate review of the clients.

**Cause.** A server counted as answering until a ping of it failed. One that was removed, or was not among the 64 standbys, was never pinged again. A hedged request that failed changed nothing.

**Fix.** Removed servers are forgotten, and the others that have answered are pinged in turn. A server is also forgotten when a hedged request or a watch's detour fails there, and the request tries up to two more.

**Test.** `test_a_server_that_is_gone_is_offered_no_more`, `test_a_hedged_request_that_fails_goes_to_another_server`.

**Cost.** In a pod of over 64 servers, a client that has had to look beyond its standbys sends up to 20 more pings a second. A call may wait for three silent servers instead of one.
