# Calls never ended among servers that were not ready

**Showed.** A group was down, and the only other servers were not ready. A C++ read lasted until its deadline, 25 s, and kept its decided entries back. A separate review of the [fix to slow hedges](slow-hedge-is-never-waited-for.md) found it.
The half second that a hedged request used to have had hidden it. When no server at all was ready, every slow call had always lasted so.

**Cause.** A link left a server that was not ready once a second, for any other. Each move starts every call again, and a server takes a second or more to say `UNAVAILABLE`.

**Fix.** The link keeps its server while it looks, and moves only to one that is ready. The Python client already did so.

**Test.** `GoingOn.ASlowCallEndsThoughNoServerIsReady`, `GoingOn.ASlowHedgedRequestEndsThoughNoOtherServerIsReady`, `GoingOn.AClientMovesOnceAnotherServerIsReady`.

**Cost.** If no server is ready, a call tries only two, and may miss the one that could answer. A separate review of this fix found that, and [it is mended](hedge-misses-a-rescuer-that-is-not-ready.md).
