# A pod map with a past never replaced a dead memory

**Showed.** After one rolling restart of a pod with candidates for 250,000 shards, the map's log had 274 MiB. A member died, and every attempt to fill a spare began at byte 0 and ended after a second.

**Found by** the separate reviews of 0.2.0.

**Cause.** A spare needed the whole log, the leader let go after a fixed time, and only a record saves a spare's progress.

**Fix.** Each record holds a whole map, so this log is filled and checked only from its last checkpoint. It is led for as long as its memories acknowledge writes.

**Test.** `MapRepair.ReplacesAMemberHoweverLongTheLogAndSlowTheSpares`.

**Cost.** Maps from before the last checkpoint, which nothing reads, may end up on no member.
