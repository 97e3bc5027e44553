# A client never asked beyond its standbys

**Showed.** A cell was cut off and went on settling. A client with no standby there got no read and no epoch of its groups.

**Found by** the separate reviews of 0.2.0.

**Cause.** A search took a poor answer before it had asked any server that is no standby, and the standbys never changed.

**Fix.** When a search settles for a poor server, the `Scout` asks all the others, and makes a standby of the first good one. Hedged requests have a link of their own, which seeks a server near their group. The Python client surveys the pod likewise, and leaves a server that is not ready.

**Test.** `GoingOn.AReadGoesBeyondTheStandbys`, `GoingOn.AWatchGoesBeyondTheStandbys`, `test_a_hedged_request_goes_beyond_the_standbys`, `test_it_leaves_a_server_that_is_not_ready`.

**Cost.** While a group that it needs is down, a client pings every server from time to time: about 30 a second on average.
