# An added copy passed an unread release

**Found by** a model's attempt to break [the fix for added copies](forced-set-passes-a-primary-whose-process-has-just-hung.md).

**Showed.** A daemon worked slowly through 2,000 releases. The command succeeded while it still acknowledged writes without the new copy.
A proxy that held only the events did the same to the block device (`added-copy-passes-a-link-that-holds-events`).

**Cause.** To spare daemons that ignore `RELEASE`, the process took any later call for proof that the event had been read. The libraries call between events.

**Fix.** That guess is gone. On `Serve`, only the release counts.

**Test.** `Served.AShardGainsNoCopyUntilItsPrimaryHasReleasedIt`.

**Cost.** An operator cannot add a copy under a daemon that ignores `RELEASE`.
