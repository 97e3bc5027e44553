# `doctor` said that a zone's loss would stop nothing

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** A pod with drawn candidates was given zones. `doctor` said "nothing", and the loss of one zone stopped 9 of 300 shards.

**Cause.** It counted only the shards of groups that would lose their majority.

**Fix.** Each leader counts the shards whose live copies all lie in one zone, and `doctor` adds them. In a pod of three or more zones, `server zone` is refused unforced if it would put all of a shard's copies in one.

**Not chosen.** A warning would never clear for a shard that was created with `--one-zone`.

**Test.** `DrawnCopies.CountInWhatTheLossOfAZoneWouldStop` and `Diagnosis.CountsTheShardsWhoseCopiesAllLieInAZone`.

**Cost.** In a pod with zones, a status costs each leader one more pass over its shards. `Status` has a new field, `last_zones`.
