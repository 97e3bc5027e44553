# Strangers kept new clients out

**Showed.** 400 connections with no token, at a few MB a second, kept a client with a token out for as long as it tried. `/readyz` said 200.

**Found by** the separate reviews of 0.2.0.

**Cause.** Strangers paid for bytes, and a call is 14 of them. Accepting, and each flight of a newcomer, waited a whole round in their one queue.

**Fix.** A stranger's calls are judged a few at a time, and after 64 that came to nothing it is sent away. It pays for time too. `StrangerTurns` lets addresses take turns, and gives newcomers every other turn: in the order in which they came, or the last first once one has waited a second. At the gRPC, HTTP and fabric ports alike, the address with the most connections gives way. `/readyz` says 503 while newcomers are turned away, also if it is clients that fill every place. The fabric's refusals no longer use up its one complaint in 5 s.

**Test.** `tests/server/test_strangers.py`, `StrangerTurnsTest.*`, `StrangersTest.ACrowdPushesOutNobodyFromElsewhere`.

**Cost.** A client with a wrong token must connect again after 64 calls. Beyond 2,048 handshakes at once from one address, some are closed and must try again. While HTTP has 32 connections it keeps none alive.
