# The bench ended its own daemons to change sets

**Showed.** A scenario with both `keepalive` and `drop_candidates` left every shard without a primary. 6c51a194 ran it.

**Found by** a model's test of the lab at 4e677a79.

**Cause.** To act as the primaries, the bench begins a run for each server. That ended its stand-ins, which had come to hold the tenures through `Serve`.

**Fix.** In such a scenario the stand-ins only call `KeepAlive`.

**Test.** `test_primaries_drop_candidates_beside_storage_daemons`.

**Cost.** That scenario has no hand-overs.
