# A reset to an unmounted disk emptied every copy

**Showed.** An operator reset a set to the server that the log named, which had rebooted without its mount. The shard began empty, and the other homes were filled from that. So was the good disk, once it was mounted.

**Found by** two models' tests of the key-value store at 9247dd15.

**Cause.** A reset set is new, and the library took every new set of blank members for a shard that has never been used.

**Fix.** `GetCandidates` says whether a new set may be from a reset. If its member is blank, the primary asks every server, and begins empty only if none has a copy ([the rule](../no-guesses.md)).

**Tests.** `AResetToAnUnmountedDiskWaitsForIt` with the planted bug `ResetAsksNobody`, and `test_a_reset_to_an_unmounted_disk_waits_for_it`.
