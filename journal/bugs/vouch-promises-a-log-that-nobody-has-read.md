# The offer of a vouch spoke for a log that nobody had read

**Showed.** Status and `tenure recover` said that a vouch would resume a group "with nothing lost". Its last segment was damaged on every disk, so after the vouch it needed a recovery.

**Found by** a review.

**Cause.** The offer goes by the buffers. Only a takeover reads the log.

**Fix.** It says what is known: a vouch gives nothing up, and resumes the group unless its log is damaged. A vouch still comes first, since it does no harm to such a log.

**Test.** `PowerCut.AVouchIsNotSaidToResumeALogThatNobodyHasRead`.
