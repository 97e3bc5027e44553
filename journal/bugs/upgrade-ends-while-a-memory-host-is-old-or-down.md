# An upgrade ended while memory hosts were old or down

**Showed.** `tenure upgrade` passed with every memory host on 0.2.0, and one down. No harm was seen, but the way back was gone before any host had tried the release.

**Found by** a separate review of changes on real machines.

**Cause.** The pod judges only its processes, since only they have a format.

**Fix.** The command first looks at the status, and names each server whose memory host is down or runs a release that no process does. A bare `Change` still goes by the processes.

**Test.** `test_an_upgrade_is_not_finished_while_a_memory_host_is_down`.

**Cost.** A dead memory host must first be started, or its server removed or replaced.
