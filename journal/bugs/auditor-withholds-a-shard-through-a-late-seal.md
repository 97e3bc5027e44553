# The auditor withheld a shard through a late seal

**Showed.** Seed 124 of `--kind forks`, at 6c5ca629: "a view of group 7 does not do what its rule says".

**Cause.** It lay in the simulator. A recovery had withheld a shard, and a client that repeated `lost_through` got a primary decided at once for epoch 151. After an outage one seal settled epochs 148 to 176, and that primary was dead by then.
The table settles 151 first, which ends the wait, so the seal's view took the shard from the dead primary. That is right: one seal for each epoch would have done the same.
The auditor asked whether the shard was withheld before the whole seal, and so expected the dead primary to stay.

**Wrong guess.** That a view had come to read too few of the values ahead.

**Fix.** For a seal's view, the auditor counts no shard as withheld that got a primary in one of that seal's earlier epochs. It still demands exactly one value.

**Test.** `LateSealOfWithheld.ReplacesADeadPrimaryThatEndedTheWaitInOneOfItsEpochs`.
