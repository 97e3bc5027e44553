# After a reload, a process reported a pod key that it did not use

**Showed.** All servers were reloaded with a new `pod_key`. `doctor` said "All is well" though no daemon could restart, and `server replace` wrote a folder whose machine could not join.

**Found by** a separate review of the operator's tools.

**Cause.** The digest of the keys was taken of the file, but the fabric keeps the key that it started with.

**Fix.** The digest has the key that is in use. `Ping` says that another one waits, and `doctor` warns of that.

**Test.** `test_a_pod_key_that_is_not_in_use_is_named_and_not_passed_on`.
