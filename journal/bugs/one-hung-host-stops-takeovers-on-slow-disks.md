# With slow disks, one hung host stopped every takeover

**Showed.** With syncs of 2.5 s and one hung host of five, each takeover was given up just before it would have succeeded.

**Found by** the separate reviews of 0.2.0.

**Cause.** A slow takeover ends if it has missed a memory, which the next might hear. A host that hangs always counted as missed.

**Fix.** A host that is stuck counts as absent (`Leader::has_missed_a_memory`).

**Test.** `Holes.ASlowTakeoverIsNotGivenUpForAHostThatHangs`.
