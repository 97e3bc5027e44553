# A server beyond a broken ring is unavailable

**Open.**

**Found by** a model's reading of the promises at 4e677a79, which saw that this one had been weakened after a failing run.

**Showed.** Three cells of four take no connections, and two are cut from each other's memories. A server that reaches neither a cell nor its proxy answers `UNAVAILABLE` for that cell's shards, though the group has a leader.

**Cause.** A request is referred once at most.

**Tried.** Chains of visitors and stand-ins carried such calls further. They had three bugs of their own, still left 12 pods of 32 with unanswered calls, and [were removed](../delivery.md). The libraries ask a nearer server, and bare gRPC does not.

**Test.** `DISABLED_ServerBeyondABrokenRing`.
