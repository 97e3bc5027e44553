# A forced set passed a silent link

**Found by** a model's test of the clients at d9f2a862.

**Showed.** The link between a daemon and its process was silent, within its ttl. An operator added a copy, and a write that was then acknowledged without it was lost.

**Cause.** A release that did not come in time was taken for given.

**Fix.** [The change waits for the release](forced-set-passes-a-primary-whose-process-has-just-hung.md).
In a pod without `keepalive`, a stream that had been broken for long passed for no daemon at all. Now the process answers for no daemon that has fallen silent without leaving.

**Test.** `AddedCopy.IsNotWrittenWhileTheDaemonsLinkIsSilent`, `AddedCopyWithoutKeepAlive.*` and `AddedCopyWithoutEarlyFailover.WaitsForTheReleaseToo`.

**Cost.** Without `keepalive`, a dead daemon's shards gain no copy until it is started, or its server is drained.
