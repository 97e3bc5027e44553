# A recovery ignored logs that went further than the journals

**Showed.** After a power cut that left the journals older than the logs, epochs that lay in all five logs were given up. With no journals, all
history was.

**Found by** the separate reviews of 0.2.0.

**Cause.** The log was read only up to the newest record in a buffer, and not at all if there was none.

**Fix.** A host says where each log ends, and the search starts there. A log that had been recovered before cannot be checked without its forks, which
only the buffers held, so changes of members now name them too, and one follows each checkpoint. A log that only 0.2.0 has written since its last recovery lacks that: if every buffer
is lost as well, the preview shows it as ending at that fork.

**Test.** `Holes.ARecoveryReadsPastTheNewestRecord`, `Holes.ARecoveryNeedsNoRecordNorTheStartOfTheLog`,
`Holes.ARecoveryFindsTheBranchOfAnEarlierOneWithoutAnyRecord`, `Holes.AlsoIfTheStartOfThatBranchIsLost`.

**Cost.** A field in the host's info, and a list at the end of an entry that nothing else reads. A recovered log has one more small record in each segment.
