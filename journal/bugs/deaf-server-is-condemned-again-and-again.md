# A deaf server was condemned again and again

**Showed.** A server that heard nobody was found dead every 1.25 s, and its shards moved each time. Datagrams between cells were blocked too.

**Found by** `standoffs` seed 220 at d9f2a862.

**Cause.** The deaf server took the next cell for silent, and sent a round by connection to each of its members in turn. So a leader had one fresh sign in every eight refreshes, which undid the verdict until the next.
The first guess, that a rescuer forgets a suspicion between its visits, was wrong: no cell need be dead.

**Fix.** A round from a condemned run counts only if it is an answer, or its sender answers probes. To any other the receiver replies with a check, so one that hears is back a round trip later.

**Considered.** A mark in the sign of a process that hears nobody would miss two that hear each other. A longer timeout after each wrong verdict would delay true ones.

**Test.** `DeafServers.AreNotCondemnedAgainAndAgain`, which fails without the fix for one server and for two. The seed passes.

**Cost.** A server that returns by messages alone is believed a round trip later. No message changes its form.
