# A slow disk that had died put calls off

**Showed.** Seed 36309725 of `--kind clocks`: a call that could not be answered was put off, for up to a minute, for a disk that had been slow before it died.

**Found by** the separate reviews of 0.2.0.

**Cause.** What a memory last said of its syncs counted for ever.

**Fix.** It counts only while the memory answers, for calls, for relayed operations and for a late leader's grace. No call is put off for a disk that fails or has hung for a minute.

**Test.** `StaleMeasures.ASlowDiskThatHasDiedPutsNoCallOff`, `StaleMeasures.ADiskThatHasHungPutsNoCallOff`.
