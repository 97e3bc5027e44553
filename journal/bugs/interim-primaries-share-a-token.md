# Interim primaries share a token

**Found by** a model's review of [the fix that brought them](volume-with-no-process-at-home-cannot-fail-over.md).

**Showed.** Two members of a set each changed it under one epoch, and neither named a run.

**Cause.** An interim token is the epoch of a read, and only a server's own process knows its runs.

**Fix.** **Open.** It concerns only callers of `interim`, and the block device's copies obey one connection. A record that gives each interim primary an epoch of its own would mend the token, and was not tried.

**Test.** `tests/defects/interim-primaries-share-a-token`, which is expected to fail.
