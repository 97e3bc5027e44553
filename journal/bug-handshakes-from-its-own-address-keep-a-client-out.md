# Handshakes from its own address keep a client out

*Mended in part. The rest is a [known issue](../README.md#known-issues).*

**Showed.** With 5,000 TLS handshakes at a time from a client's address, 5 of 8 new clients got no answer in 3 s. It was found by a check of the earlier limits on strangers.

**Cause.** Under a flood the last to come is heard first, which suits a newcomer. But there was room for only 2,048 strangers. The rest were closed unheard and came back at once, so nobody was the last for long.

**Fix.** One that waits to be heard costs only its socket, so 8,192 may now do so, besides 2,048 that have been heard. A flood that waits for its answers then stands still, and newcomers pass it.
These are reads by a new client, with 5 s for each, on a machine that was several times overloaded:

| Flood | Before | After |
|---|---|---|
| 5,000 at a time | 0 of 3 | 12 of 12: ten within 0.7 s, and two at their second connection, after 3.1 s |
| 14,000 at a time | 0 of 3 | 1 of 4 |
| 5,000 at a time, each given up after 0.5 s | 0 of 3 | 1 of 4 |

**Why no rule mends the rest.** A token or a certificate comes only after the server's part of the handshake, which is the work that runs short. Until then a flood can send just what a client sends, from the same address, and wait as long.
So whatever the order, each try has the same chance: the handshakes that a process can do, divided by those that are asked of it. The flood chooses the divisor. First come, first served only turns the chance into a wait, which outlasts the client's patience.
To refuse a repeated `ClientHello` would stop the proof and no attacker. A proof of the token within the `ClientHello` would do, but gRPC's libraries give a client no field for it. A firewall that knows the users of a machine can tell them apart.

**Test.** `test_thousands_may_wait_to_be_heard_but_fewer_once_they_have_been`, `test_newcomers_pass_5000_handshakes_from_their_own_address`. The proof in `tests/defects/` now has 16,000 at a time.

**Cost.** Strangers can hold 10,240 sockets and what the kernel keeps for them, where they could hold 2,048. They still give way to any newcomer when descriptors run short.
