# A forced replacement before `resume` left the blank machine in sets

**Found** by a model's test of the operator's tools at 54c72496.

**Problem.** After a restore a dead server was replaced with `--force`. `tenure resume` then made the blank machine a primary, though the good copy was up.

**Cause.** An eviction passed over sets in doubt, since any change of a set ended its doubt.

**Fix.** The record `Evictions` ends no doubt, and so passes over no set.

**Test.** `RulingsTest.ASetInDoubtLetsAServerGoOnlyByForceAndStaysInDoubt`.

**Cost.** None beyond that record.
