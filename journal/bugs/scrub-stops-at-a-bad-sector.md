# The scrub stopped for good at a bad sector

**Showed.** A sector that gave EIO was never written again, and rot behind it was never mended. A refill could not get past an entry whose only holder
gave errors.

**Found by** the separate reviews of 0.2.0.

**Cause.** A fetch took a failed read for silence, and a read of up to 1 MiB fails whole.

**Fix.** Such a read is `kUnreadable`. A fetch narrows it down to the entry, and the scrub makes a gap of that. To all others the copy may still
exist, until the host has seen the sector stay bad for 10 s and yields zeros. A write of part of a bad page, which the kernel refuses, clears the page
after that time too. The mover passes over such a chunk, and a block of the archive that stays bad is a loss.

**Test.** `Copies.TheScrubMendsABadSectorAndGoesOn`, `Copies.ABadSectorOnEveryMemoryHidesNothing`, `Reads.*`,
`Archived.AChunkWithABadSectorHoldsUpNoOther`, and the simulator's failed reads.

**Cost.** A new status between host and process. 0.2.0 takes it for silence.
