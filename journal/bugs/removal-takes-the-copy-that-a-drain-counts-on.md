# A removal took the copy that a drain counted on

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** Of a set 6,7, server 6 was drained, and 7 was drained by force. An unforced removal of 7 then passed.

**Cause.** Any drained server passed for one whose drain had been checked. A repeat of a forced drain even became a checked one, with no check. And a removal counted drained copies.

**Fix.** Only a checked drain counts as one, and [the one check](../one-check.md) counts no copy on a server that is drained, leaving or being replaced.

**Test.** `ChangesTest.AForcedDrainDoesNotPassForACheckedOne` and `RulingsTest.ACopyThatMayBeStoppedOrHasNotBeenHeardDoesNotCount`.

**Cost.** A removal or a replacement is refused, or waits, while a shard's other copies are all drained.
