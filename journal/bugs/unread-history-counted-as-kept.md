# History that nobody had read counted as kept

**Showed.** A recovery reads only the end of a long history. It told of the rest in [a field of its own](recovery-calls-unread-epochs-known.md), so a client that went by `also_lost` took a rotten epoch for known,
and an operator could remove the server that had its last sound copy.

**Fix.** Unread epochs are listed in `also_lost`. Removals and replacements are refused until most members have read all the history. Only `--force`, for a server that is down, goes past that, since the reading may need that server's successor.
To read everything first would prolong the outage by hours, and save nothing.

**Wrong guess.** We took it that the copy which follows every fork was that reading. It was, but only under the leader that forked. A survivor's records go on claiming its history, so the next leader called it filled.
Now they also say how far the copy has come. They do so in the scrub's progress, so the format of a buffer is as it was.

**What that uncovered.** Seed 103 of `--kind forks` then never finished a move. Every round of the scrub meets a known hole again, and the member counted as unfilled meanwhile. In a short log, most members were nearly always in that state. Such a try no longer counts.

**Rejected.** To lower `known_through` to the first unread epoch would be safe for a client that ignores `also_lost` too. But it would be 0 in every real pod, and the first API promises that the epochs after it stay unavailable.

**What could not be deleted.** A removal can begin before the loss, and the server can then fall silent for longer than a member is waited for. So the map still notes which leavers were up.

**Cost.** After a recovery, servers stay for as long as one copy of the history takes.

**Tests.** `test_a_recovery_calls_no_epoch_known_that_it_has_not_read`, `FormerCell.NoServerGoesUntilTheRecoveredHistoryHasBeenRead`, `LostHistory.IsReadAfterTheForkThoughTheLeaderChanges`, `LostHistory.LeavesTheMembersFilledWhileTheScrubMeetsItAgain`.

**Separate review.** Only a leader reported the ban, so `tenure server replace --force` took a running server of a former cell while the group had no leader, before its recovery or after it.
That is now refused for a group that has moved, until the group is led or that memory host is stopped (`ChangesTest.NorIsOneThatRunsReplacedByForceWhileAGroupThatHasMovedHasNoLeader`). Every other change was refused already.
The mark in the scrub's progress was read against a second fork, an heir, a new member and an older release's buffers, and no way was found to lose it or to mistake a time for it. A client that ignores `also_lost` still gets no wrong value: a read of such an epoch is right or `UNAVAILABLE`.
