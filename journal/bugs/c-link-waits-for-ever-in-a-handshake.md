# A C link waited for ever in a handshake

**Showed.** A daemon dialed a hung process over TLS, and that machine then lost power. The link never dialed again.

**Found by** a model's test of the clients at 54c72496.

**Cause.** It relied on TCP's limit for unacknowledged bytes, and sends none while it awaits a handshake.

**Fix.** A handshake has five seconds.

**Test.** `test_it_gives_up_a_handshake_that_is_never_answered`.

**Cost.** None.
