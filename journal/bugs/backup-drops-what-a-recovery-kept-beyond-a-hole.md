# A backup dropped what a recovery had kept beyond a hole

**Showed.** A separate review of the operator's tools found it. A move that lay beyond a hole could be read in the pod, but not in one restored from its backup, which had counted those bytes as lost.
Reading the code showed that a refill dropped them too, so they went with the last memory that the recovery had written to.

**Cause.** At a hole, the backup and the scrub went on at the next checkpoint. Only readers looked beyond it, and only before a fork, which a restored log does not name.

**Fix.** All three go on at the next sound entry, in any segment whose checkpoints can be read.

**Cost.** Each such hole makes a backup, a round of the scrub and a new leader read the rest of its segment from every memory of the cell.

**Test.** `Loss.ABackupLacksOnlyTheHoleItself`, `HoleInLastSegment.WhatIsKeptOutlastsTheMemoriesThatTheRecoveryGaveItTo`, `Holes.AreReadBeyondThoughNoRecoveryHasPassedThem`.
