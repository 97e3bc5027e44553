# A removed home stopped its volume after a recovery

**Showed.** As [at a restart](removed-home-stops-its-volume-at-the-next-restart.md), but the set was in doubt.

**Found by** a separate review that attacked that fix.

**Cause.** A takeover in doubt had an ending of its own.

**Fix.** Both end in `end_takeover`. It takes the refusal itself for its proof of tenure, since to confirm the old set would end the doubt.

**Test.** `test_a_volume_in_doubt_goes_on_from_a_home_that_was_removed`.
