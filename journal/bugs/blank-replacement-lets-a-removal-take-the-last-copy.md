# A blank replacement let a removal take the last copy

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** A set had a dead server and one that was leaving. After `replace --force` the blank machine stayed in the set, became the primary, and let the removal end.

**Cause.** An eviction took a server out of a set only if another of the set stayed.

**Fix.** It now does so if any other has not been removed. That copy then holds its removal up.

**Test.** `RulingsTest.ABlankMachineLeavesASetThatItSharedWithALeaver`.

**Cost.** None.
