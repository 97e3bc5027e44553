# A slow second server was never waited for

**Showed.** A client's server was cut off from a group, and the server that was not took 0.7 s to answer. Reads stayed `UNAVAILABLE`, however often they were repeated. It was found by a check of the earlier fixes to the clients.

**Cause.** A hedged request had a fixed 0.5 s, or 2 s for an operator's call, whatever time its call had left.

**Fix.** It has the call's own deadline. The second server is judged as the first is, by pings, and says `UNAVAILABLE` itself when its patience ends. `hedge_timeout` now bounds only the search for that server.
A hedged request that was in vain makes the C++ client try another server, and that starts all others again. It now waits until those that the last move started again have ended.

**Test.** `GoingOn.ASlowHedgedRequestIsWaitedFor`, `GoingOn.ASecondServerThatFallsSilentDoesNotKeepACall`, `test_a_slow_hedged_request_is_waited_for`, `test_a_second_server_that_falls_silent_does_not_keep_a_call`.

**Cost.** When a group is down for everyone, `UNAVAILABLE` can take twice a server's patience, which is a second or more, and the call's other entries wait with it. It was that patience and 0.5 s.
A second server that hangs keeps a Python call for 1.25 s, and a C++ call for 2.5 s if there is no third.
