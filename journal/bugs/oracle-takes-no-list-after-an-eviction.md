# The simulator's oracle took no list after an eviction

**Found by** seed 77 of the kind `forks`, once a checkpoint had grown by a field and the seed ran differently.

**Showed.** A replacement evicted a server from a shard's drawn candidates, and an operator then gave the shard a list. The table took the list, as it should, and the oracle failed the run.

**Cause.** The oracle took what an eviction leaves for a primary's set, which outranks every list. The documented rule is that candidates which no primary had set remain so.

**Fix.** The oracle keeps that distinction, as it already did where a replacement only raises a version.

**Test.** `LastCopies.WhatAReplacementLeavesOfAListTakesALaterOne`.
