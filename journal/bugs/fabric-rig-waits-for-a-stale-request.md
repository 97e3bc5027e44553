# The fabric's rig waited for a request that had gone stale

**Showed.** `fabric` under TSan gave up on a reply after a minute, while the machine's host withheld most of its CPU.

**Found by** [CI](tests-fail-while-the-host-stalls.md).

**Cause.** The rig's, as far as can be told. The fabric drops a frame that has been on its way for a second, and a Node then asks again. `Rig::call` posted only once.
Stopping a host for 1.5 s during a call gives the very same failure. The log of that run does not name the test. By its times it was the write of 32 MiB, which is allowed 9.4 s.

**Tried.** de17c2d8 had the rig post again once the host had counted a stale frame. A second reading found that weaker: a fabric that itself held a frame for a second would pass. It is undone.

**Open.** The rig would have to see for itself that the machine had stalled.
