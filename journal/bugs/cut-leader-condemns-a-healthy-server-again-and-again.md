# A cut leader condemned a healthy server again and again

**Showed.** One leader lost its messages, and a server of another cell its links to memories. With failback, that server lost its shards 15 times in 30 s.

**Found by** a model's test of liveness at 4e677a79.

**Cause.** The leader sat on the other board as a rescuer, and `Monitor::review` counted undone verdicts only in a process's own cell.

**Fix.** It counts them in every cell. The test is `Judgements.OfACutLeaderOnAnotherCellEnd`. The first two verdicts can still be wrong, since the victim is silent to that judge on both paths.

**Cost.** If such a victim then dies, that judge waits for `Pace::oldest_row`, as a cell-mate would.
