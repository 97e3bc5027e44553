# A new gateway waited in silence at old daemons

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** By reading: the daemons of 0.4.0 refuse a kind of request that they do not know, and the gateway repeated it for ever.

**Cause.** An arrival was a kind of its own.

**Fix.** It is a flag of a read. Old daemons answer without a ticket, and the gateway then gives an I/O error and asks for the upgrade. The next request after that works.

**Test.** `test_a_gateway_says_that_its_daemons_are_too_old`.

**Cost.** None.

**Not taken.** A new number in the handshake would be as silent, and would shut out old gateways too.
