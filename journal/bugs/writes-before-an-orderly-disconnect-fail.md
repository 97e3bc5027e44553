# Writes before an orderly disconnection failed

**Found by** a model's review of the design at 4e677a79.

**Showed.** A client sent 32 writes and disconnected as NBD allows. 31 were answered with an error.

**Cause.** The gateway took a half-closed socket for a dead client.

**Fix.** A client that has hung up gets one try for each write, with the count and the ticket from its lifetime. The gateway learns those as the client attaches. The primary refuses them if anybody has come since.

**Test.** `test_writes_before_an_orderly_disconnection_are_done`.

**Cost.** None.

**Left.** nbdkit does not tell a plugin which kind of end it has seen. So such writes still get errors if the volume waits or fails over just then, or another client has come since that one's last request.
