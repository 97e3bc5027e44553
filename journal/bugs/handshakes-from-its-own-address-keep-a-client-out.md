# Handshakes from its own address keep a client out

*Mended in part. The rest is a [known issue](../../README.md#known-issues).*

**Showed.** With 5,000 TLS handshakes at a time from a client's address, 5 of 8 new clients got no answer in 3 s. It was found by a check of the earlier limits on strangers.

**Cause.** Under a flood the last to come is heard first, which suits a newcomer. But there was room for only 2,048 strangers. The rest were closed unheard and came back at once, so nobody was the last for long.

**Fix.** One that waits to be heard costs only its socket, so 8,192 may now do so, besides 2,048 that have been heard. A flood that waits for its answers then stands still, and newcomers pass it.
These are reads by a new client, with 5 s for each, on a machine that was several times overloaded:

| Flood | Before | After |
|---|---|---|
| 5,000 at a time | 0 of 3 | 12 of 12: ten within 0.7 s, and two at their second connection, after 3.1 s |
| 14,000 at a time | 0 of 3 | 1 of 4 |
| 5,000 at a time, each given up after 0.5 s | 0 of 3 | 1 of 4 |

**Why no rule mends the rest.** Let N connections come from one address, each with a fresh `ClientHello` from the library that clients use. In run *i* the *i*-th is a client's, and the others hang up once they are answered.

1. A token or a certificate comes only after the server's part of the handshake. Until a process has done that part for the *i*-th, run *i* shows it the same addresses, times and kinds of bytes as every other run.
2. That part is the work that runs short. Say a process can do it H times while a client waits.
3. So whatever its rule, and whatever it draws by lot, it picks its H without knowing the run. In some run the client's chance is at most H/N, and the stranger chooses N.

| Idea | Why it fails |
|---|---|
| First come, first served, with room for all | The chance becomes a wait of N/H patiences. And a flood that hangs up early needs no room |
| More room, or cheaper handshakes | It raises H or the least N by a factor, as the fix did. The proof would pass, and a larger flood would not |
| To refuse a repeated `ClientHello`, or to ask for a second one | That stops the proof, and no attacker, who can do all that a client does before it shows a secret |
| To limit an address | The client has that address |
| Session tickets | They tell only a client that has been in before, and its connection is already safe |
| A proof of the token within the `ClientHello` | This alone breaks step 1. But it is another protocol: no stock gRPC client sends one |

A firewall that knows the users of a machine can tell them apart.

**Test.** `test_thousands_may_wait_to_be_heard_but_fewer_once_they_have_been`, `test_newcomers_pass_5000_handshakes_from_their_own_address`. The proof in `tests/defects/` now has 16,000 at a time.

**Cost.** Strangers can hold 10,240 sockets and what the kernel keeps for them, where they could hold 2,048. They still give way to any newcomer when descriptors run short.
