# No alarm named the last copy of a list

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** A removal left a list one server, and `doctor` said that all was well.

**Cause.** `find_short_sets` looked only at sets.

**Fix.** It looks at every shard's candidates, in a pod that keeps sets.

**Test.** `RulingsTest.AListIsHeldToTheRulesOfASet` and `DrawnCopies.AreHeldToTheRulesOfASet`.

**Cost.** With drawn candidates, a status costs each leader a pass over its shards while some server is dead or removed. After a removal, `doctor` warns until those shards have been given other copies.
