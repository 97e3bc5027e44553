# A longer list after a replacement was confirmed and lost

**Showed.** A replacement left a shard two of its three candidates. A list of four was confirmed, and changed nothing.

**Found by** a model's record of a pod at d0daef9c.

**Cause.** [What a replacement leaves](replace-makes-resume-and-lists-refuse-storage-without-sets.md) was widened as a primary's set is. That made it one, and so it took no list.

**Fix.** Only a primary's set is widened. No release has stored the other kind.

**Test.** `RulingsTest.WhatAReplacementLeavesOfAListTakesALongerOne`.

**Cost.** None.
