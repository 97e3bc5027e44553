# A decided first set stayed new after a replacement

**Found by** a model's attempt to break [the fix for lists after a replacement](replace-makes-resume-and-lists-refuse-storage-without-sets.md).

**Showed.** A primary's first set dropped the server that a replacement had just evicted. It was `DECIDED` and not written, so a plain list could still replace it.

**Cause.** The eviction passed for an earlier try of that request.

**Fix.** Only a real set does. The primary gets `CONFLICT`, and asks again.

**Test.** `RulingsTest.WhatAReplacementLeavesOfAListIsNoPrimarysSet`.

**Cost.** None.
