# A recovery lost more than it showed

**Showed.** With two rotten bytes on the survivor, the preview said "known through 34" and the recovery kept 2. Nine sound segments were written over.

**Found by** the separate reviews of 0.2.0.

**Cause.** The preview reported the newest record's mark and read no log. The recovery read from the start of the log, and stopped at the first hole.

**Fix.** Both call `consensus::salvage`, which searches the logs backwards for the last sound checkpoint and reads on from there. The confirmation
names the preview, and is refused if less would be kept.
A last checkpoint that is damaged is rebuilt from the entries before it, and the very first from nothing.

**Test.** `Holes.ARecoveryReadsPastThem`, `LostCheckpoint.*`, `Holes.TheFirstCheckpointIsRebuiltToo`,
`Holes.ARecoveryKeepsNoLessThanItsPreview`, `Preview.ShowsWhatTheRecoveryThenKeeps`,
`Preview.IsNoConsentToAGreaterLoss`.

**Cost.** A preview reads the last segment, and a confirmation reads it twice. `Recover` has new fields.
