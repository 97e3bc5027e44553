# A leader with an old map gave shards to former candidates

**Showed.** A process stood still while `tenure shards` took it out of some lists. The others exited, and it named itself for up to ten epochs.

**Found by** the separate reviews of 0.2.0.

**Cause.** A group's log did not say by which map it was written. The guard for added shards ended by a timer, and a version that was heard of only once was asked of the dead and never looked for again.

**Fix.** A leader writes its map's version in the log before any record that rests on it. One that is behind the log reads the notices at once, and until it has that map gives no shard to anybody new (`Candidacy`). The timer is gone: a restarted map has a higher version. Any process that has heard of a newer map rereads the notices until it has it.

**Test.** `OldMap.ALeaderThatLacksTheLogsMap…`, `OldMap.ALoneLeaderReadsTheNotices…` and `AssignerWithAnOldMap.*`. The simulator's auditor holds every shard that is given against the maps from the log's version on, and catches the planted `kGoByOldMap`.

**Cost.** Format 2: one small record in each group for each map. While a leader is behind, a shard whose primary dies has none, unless [its set leaves no choice](log-names-a-map-that-no-notice-has.md), and proposals lose. If the map is lost everywhere that lasts until `--restart-map`, which the group's status says. In format 1 only added shards are guarded, now without a time limit.
