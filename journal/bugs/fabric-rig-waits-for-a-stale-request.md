# The fabric's rig waited for a request that had gone stale

**Showed.** `fabric` under TSan gave up on a reply after a minute, while the machine's host withheld most of its CPU.

**Found by** [CI](tests-fail-while-the-host-stalls.md).

**Cause.** The rig's, as far as can be told. The fabric drops a frame that has been on its way for a second, and a Node then asks again. `Rig::call` posted only once.
Stopping a host for 1.5 s during a call gives the very same failure. The log of that run does not name the test. By its times it was the write of 32 MiB, which is allowed 9.4 s.

**Fix.** The rig posts again, but only if the host has counted a dropped frame a second or more after the post. A request that is lost sooner, or without a count, still fails the test.

**Test.** `TransportTest.ACallThatAStallHasMadeStaleIsServedOnceWhenItIsRepeated`.
