# Four idle watches blocked every new one

**Showed.** Watches from a little over 64 ticks ahead kept every new watch on their process from getting an epoch, for 12 s at a time.

**Found by** the separate reviews of 0.2.0.

**Cause.** A far epoch was rationed, and the leader then held the request, and its place, until the seal.

**Fix.** Such a watch waits at its own process until `Horizon` says that its epoch is near, by the clock or by the group's log. The newest epoch has a ration apart from old ones.

**Test.** `GreedyReaders.WatchesOfEpochsThatComeNearKeepNobodyWaitingAndThenBegin`, and `PlantedGreed.AskForFarEpochs`.

**Cost.** Where a log is ahead of time, a watch that names an epoch beyond the clock begins one round trip later, or up to an epoch later.
