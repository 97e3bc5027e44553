# A refused `--force` loosened the simulator's later checks of that server

**Showed.** No run failed. Once the simulated operator had given `--force` for a server, the oracle asked for only one other copy whenever that server's disk went, though the pod had refused that request.

**Found by** a model's reading of the simulator at ba378c33.

**Cause.** `ReplicaWorld::forced` was never cleared.

**Fix.** It counts requests, and a refusal takes its own back. A request that is decided, or whose outcome is unknown, still counts for the rest of the run.

**Test.** None of its own. `replica-seeds` runs with the stricter check.
