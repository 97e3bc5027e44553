# A recovery put a blank machine back in a set

**Found** by a model's test of the operator's tools at 4e677a79.

**Problem.** A recovery lost the record by which a replacement had taken its server out of a set. `tenure resume` then made the blank machine the primary.

**Cause.** A recovery took the roster from the map again, but not its replacements.

**Fix.** [The log derives evictions from the map](forced-replace-leaves-the-blank-machine-in-sets.md), and a recovery follows the map by the same function.

**Test.** `MissedReplacement.IsMadeUpForByARecovery`.

**Cost.** None beyond that of the rule.
