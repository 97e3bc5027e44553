# A replacement took the last live copy of a list

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** Shard 0 had the list 3,4, and server 4 was dead. `ok-to-stop 3` refused, but `replace 3` succeeded, and the blank machine became the primary.

**Cause.** Three functions counted copies. That of removals and replacements looked at who lives only for a set, and an eviction passed lists and drawn candidates over.

**Fix.** In [the one check](../one-check.md), one function counts a shard's candidates, wherever they come from. A replacement takes its server out of them with a new record, which names the shards, so the old record `Eviction` keeps its meaning and is no longer written.

**Tried first.** Ordinary records of sets needed no new kind, but they end a doubt, and so [could not serve after a loss](forced-replace-before-resume-leaves-the-blank-machine-in-sets.md).

**Test.** `RulingsTest.AListIsHeldToTheRulesOfASet` and `DrawnCopies.AreHeldToTheRulesOfASet`.

**Cost.** A replaced server is no longer a candidate of listed or drawn shards until a primary or an operator adds it again. A pod with `sets = false` takes it out of nothing, since nobody could add it again there. An eviction writes a few bytes for each shard, in place of one small record.
