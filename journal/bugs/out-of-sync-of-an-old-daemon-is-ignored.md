# An OutOfSync before a takeover did nothing, in silence

**Found by** a model's test of upgrades at 54c72496.

**Showed.** A daemon of 0.4.0 that never changes a set dropped no copy after the upgrade, and heard nothing. Its writes would wait for ever.

**Cause.** The process skipped shards that were not taken over, and had no event for that.

**Fix.** Each skipped shard brings `SKIPPED`. A daemon that still sends `seen` cannot know that event. If it has never taken any shard over, its run is ended with a message that names the step.

**Not taken.** `REFUSED` would make a daemon begin a takeover again that is still under way.

**Test.** `Served.ACopyLeavesOnlyTheSetsOfTenuresThatWereTakenOverBefore` and `Served.AnOldDaemonThatTakesNothingOverIsEndedAndNotLeftWaiting`.

**Cost.** A new kind of event. A daemon that follows the guide of 0.4.0 changes each set at its takeover, and so goes on working.
