# Reads waited behind a write that waited for a second copy

**Found by** a model's test of the storage daemons at 4e677a79.

**Showed.** With one copy left, one waiting write stopped every read through its gateway.

**Cause.** All of a volume's clients shared one lock and one connection.

**Fix.** They share neither. The primary also refuses a request that has waited a second for its lock, so that tries which were given up do not fill the daemon.

**Test.** `test_a_waiting_write_holds_up_no_other_connection`, `test_tries_do_not_pile_up_behind_a_primary_that_waits`.

**Cost.** A connection to the primary for each client.

**Left.** A read still waits behind a write on its own connection. With threads for each connection, nbdkit 1.32 itself fails some [requests before an orderly disconnection](writes-before-an-orderly-disconnect-fail.md), and sixteen waiting writes would take all the threads anyway.
