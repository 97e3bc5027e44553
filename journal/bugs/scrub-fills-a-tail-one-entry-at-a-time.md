# The scrub filled a log's tail one entry at a time

**Showed.** A memory took 39 s to become whole again on a busy disk, though it lacked only 39 kB. Nothing was lost.

**Found by** the promise check, in seed 931012.

**Cause.** `Scrub::fill` copied old history a megabyte at a time, but a gap after the last checkpoint one entry at a time. A tail is hundreds of seals of about 35 bytes,
and each waited for a read of the host's room and for a synced write.

**Fix.** It writes as many whole entries as fit in a megabyte, by the function with which a replica catches up.

**Test.** `LeaderTest.TheScrubMendsManyEntriesOfTheTailInOneWrite`. That mend took 295 writes, and now takes one.
