# The deleted log of a group that had left cost a memory every vote

**Showed.** A running host lost the file of a log that no group used. Its stop was called clean, and its next start found it damaged. After a boot of all machines, five groups whose files nobody had touched asked for an operator.

**Found by** a model's test at 4e677a79.

**Cause.** The flusher kept its old journal until a leader had mended the loss, since that journal might have the only copy of the last writes. Nobody mends the log of a group that has left, so the journal went on naming bytes that were gone.

**Fix.** The wait is deleted. The flusher has those last writes in RAM, so it writes them to the new file, and then a new journal at once. The rest stays a loss, which the file notes for any group that returns.
Two other ways to a falsely clean stop went too: a disk too full for the new journal, and a log whose file cannot be made anew, which now counts as a failing disk.

**Test.** `Disturbed.ALogThatNobodyMendsCostsNoVoteAndStaysALoss` and the three tests after it. The script that showed the bug passes too.

**Cost.** One new journal for each disturbance.
