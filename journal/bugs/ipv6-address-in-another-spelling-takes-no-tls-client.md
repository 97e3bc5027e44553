# An IPv6 address that was not in its shortest form took no TLS client

**Showed.** `init` and `server add` took `[2001:0db8::1]`, and the daemons ran. Every client failed with "Peer name is not in peer certificate".

**Found by** a separate review of the operator's tools.

**Cause.** gRPC compares the text that it dials with the certificate's address in its shortest form. The pod gave out the operator's spelling.

**Fix.** An address is written and compared in its shortest form. A host that is read from an old file keeps its text, by which daemons of 0.2.0 name their rings.

**Test.** `Address.SpellsIpv6AsACertificateDoes`.
