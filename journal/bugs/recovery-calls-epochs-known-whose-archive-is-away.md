# A recovery called epochs known whose archive was away

**Showed.** The only survivor's archive was away or empty. `tenure recover` called all its epochs known, and named no memory. And in a group whose segments are over 4 MiB, it missed rot just before the last checkpoint.

**Found by** an attack on [the fix before](recovery-calls-epochs-known-that-no-disk-has.md).

**Cause.** A failed read of a host's losses was taken for "none". The reading of the newest part began at the first checkpoint within 4 MiB of the last, which may be the last itself.

**Fix.** A memory's claim counts only from where its host can tell what it has lost. What nobody else gives is in `also_lost`, and the memory is named in `unreadable`.
That bars nothing: a group must be recoverable while its archives are away, and those epochs come back with the archive. The reading begins at least 4 MiB back.

**Test.** `LostHistory.IsWhatOnlyAnArchiveThatIsAwayMayHave`, `LostHistory.IsAHoleAtTheEndOfALongSegment`, `test_a_recovery_shows_what_only_an_archive_that_is_away_has_and_goes_on`.

**Cost.** It reads back to an indexed checkpoint, so about twice as much or one whole segment, and asks a host that cannot tell some 30 more small questions. If an archive goes away after the preview, the confirmation is refused: look again.
