# Writes before an orderly disconnection failed in a takeover

**Found by** CI, [while its host stalled](tests-fail-while-the-host-stalls.md).

**Showed.** Of eight writes before `NBD_CMD_DISC`, the second failed. Its primary was waiting for a slow copy, and then for that copy's drop.

**Cause.** A client that had left got one try for each write. And each takeover drew a new ticket, which such a client may not take. A stall of two seconds makes a primary take over again.

**Fix.** The copies keep the ticket in memory, and a takeover inherits it if they agree. So it changes only when a client may have come, by no clock. The writes wait for up to 30 s, and then let a successor go first.
A reply that was held up no longer makes a ticket seem new.

**Test.** `test_so_are_those_that_meet_a_takeover`, `test_a_killed_clients_waiting_write_gives_way_to_its_successor`.

**Cost.** A killed client's last write may now land up to 30 s later, if no client has attached, written or read after a pause. If every copy has restarted, the writes still fail, and the client is told so.
