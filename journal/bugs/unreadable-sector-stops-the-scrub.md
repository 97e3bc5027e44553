# Three bad sectors stopped a cell's groups

**Showed.** With one unreadable sector on each of three memories, proposals were turned away, though every write succeeded.

**Found by** the separate reviews of 0.2.0.

**Cause.** The scrub [asked for the sector for ever](scrub-stops-at-a-bad-sector.md), and each answer was `kDiskFailed`, which marks the whole
host as unable to take writes.

**Fix.** Only changes get `kDiskFailed`. A read that fails is `kUnreadable`, and the sector is written again.

**Test.** `Reads.ASectorOfALogIsUnreadableAtFirstAndFailsNothingElse`, `Copies.TheScrubMendsABadSectorAndGoesOn`.
