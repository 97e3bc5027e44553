# A recovered group needed its archive for a takeover

**Showed.** After a recovery that went far back, the group had no leader while its archives were away.

**Found by** the separate reviews of 0.2.0.

**Cause.** What stays on the disk was counted from the highest byte ever written, and a recovery does not lower that. So the new branch's last checkpoint was archived as soon as its chunk was full.

**Fix.** The mover takes two offsets in each buffer as a hint, and leaves the log alone from the record's checkpoint to beyond its end. It still links nothing of the protocol. That stores nothing and cuts nothing, and also covers a tail that is longer than `archive_keep_mib`.

**Test.** `Archived.WhatATakeoverWouldReadStaysWhereverTheLogOnceEnded`.
