# An expired certificate kept its role while its connection lasted

**Showed.** A watch went on after the end of the certificate by which it had got in.

**Found by** the separate reviews of 0.2.0.

**Cause.** A certificate is judged only in the handshake.

**Fix.** The listener's sweep closes a connection once any certificate of its chain has ended.

**Test.** `test_a_connection_ends_when_its_certificate_does`.
