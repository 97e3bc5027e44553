# A decided list was ignored after a replacement

**Found** by a model's attempt to break the fixes at 5f94e853.

**Problem.** After `replace 3`, a list for any shard that had had server 3 was `DECIDED`, and did nothing.

**Cause.** An eviction had come to turn lists and draws into sets, and a group passed a list for a set over in silence.

**Fix.** The group refuses such a list unless the set has just those servers. The change is `UNAVAILABLE`, since other groups may have taken theirs, and names `--force`. That command now only has the lists of its sets checked.

**Not chosen.** To keep such a row a list would let an unforced list name the blank machine again.

**Test.** `RulingsTest.AListThatASetOutranksIsNotDecided`.

**Cost.** A program that sends lists for shards with sets must leave those out.
