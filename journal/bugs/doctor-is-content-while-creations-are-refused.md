# `doctor` was content while every creation was refused

**Found** by a model that followed the user's documents at 4e677a79.

**Problem.** After a restore whose doubts were all ended shard by shard, no shard could be created, and nothing said so.

**Cause.** Only `tenure resume` read `numbers_lost_through`.

**Fix.** `doctor` warns of it, and names that command.

**Test.** `Diagnosis.SaysThatNoShardCanBeCreatedAfterALoss`.

**Cost.** None.
