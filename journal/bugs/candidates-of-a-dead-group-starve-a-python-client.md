# One `candidates()` of a dead group starves a Python client

**Showed.** While the call waited, a table of the same client got none of its shards in healthy groups.

**Found by** a separate review of the clients.

**Cause.** The call failed as `UNAVAILABLE`, which the client takes for the server's failure. So it ended all its calls and watches there, came back, and did so again.

**Fix.** `candidates()` asks for a `partial` answer, which is hedged as any other, and repeats that until it is whole.

**Test.** `test_waiting_for_the_candidates_of_a_dead_group_ends_no_other_call`.
