# A simulated client reads a shard that a recovery has lost

**Mended.** It was in the checker only.

**Showed.** `--kind shards`, seed 941097939 at 4e677a79: "a call was rejected: there is no shard 11".

**Cause.** A client read a shard just after its creation, and in that moment the group lost all its disks. The read waited 100 ms, until a recovery had given the creation up. The rejection was then true. The simulator took any rejection for a failure.

**Fix.** A read or a proposal may be rejected for an unknown shard only if, by the log, a recovery had taken that number's row away at some moment during the call.

**Tests.** `CreatedBeforeALoss.AReadMayBeRejectedOnceTheShardIsLost`, and `CreatedShard.FailsTheRunIfAReadOfItIsRejected` for the other side.
