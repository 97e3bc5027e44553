# An upgrade could not read a group that had deleted a shard

**Showed.** A group that had deleted a shard or refused a creation under 4e677a79 never got a leader at 54c72496, and its backup was refused. No release had this bug.

**Found by** a model's test of the operator's tools at 54c72496.

**Cause.** [The fix for request ids](request-id-creates-a-second-shard.md) put a field within two stored lists, with no new format. `tests/stored` had nothing of format 3.

**Fix.** The field follows each list, and is left off if it is empty. The tests are `Turnovers.ReadTheRefusalsOfFormat3AndKeepANumberElsewhere`, and
`test_two_cells_with_daemons_and_created_shards_give_every_answer` on files that 4e677a79 wrote.

**Cost.** None beyond format 4.
