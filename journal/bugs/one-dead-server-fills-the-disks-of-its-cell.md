# One death filled the disks of all the spares

**Showed.** With archives on hard disks, each spare in turn filled up and lost its vote in all its groups.

**Found by** the separate reviews of 0.2.0.

**Cause.** As for [a refill](refill-outruns-the-archive-and-fills-disks.md). Nor did the choice of a spare look at its room.

**Fix.** The fill waits for room. A spare with a working archive, or room for the whole log, goes first, and no other is filled just to spread a group over racks. One that is short of room and has no working archive is given up for another, or its copy would wait for ever.

**Test.** `RoomTest.ARefillWaitsForRoomAndRecordsDoNot`, `RoomTest.ASpareWithRoomForTheLogGoesFirst`, `RoomTest.ASpareWhoseCopyWouldWaitForEverIsGivenUpForAnother`.
