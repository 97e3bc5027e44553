# A memory that lagged lost the last sound copy of an entry

**Showed.** An entry rotted in four logs. The fifth memory returned with it in its buffer, and the leader wrote over that.

**Found by** the separate reviews of 0.2.0.

**Cause.** A memory's own record may be a loser, and only the newest record could show that it was not.

**Fix.** A fetch takes that record where a damaged copy begins with six of the eight bytes of its checksum, since only decided entries reach a log.
That also holds for a memory that has lost its vote, and for a takeover that needs the entry. If no log has even that, the record is taken where its ballot is seen to have got
further, since a leader goes on only from a decided record. The ballots in sight are the leader's own and those that its takeover found. Otherwise nothing tells the
record from a loser, and it is not believed: a rival can have the same length and nearly the same bytes.

**Test.** `LastCopy.*`, `WipedEntry.*`, `Copies.ALoserInABufferDoesNotStandInForAWinnerThatHasRotted`.
