# `tenure shards` reported a list that a first set had overtaken

**Found** by a model's attempt to break the fixes at 5f94e853.

**Problem.** A primary confirmed its first set while the command ran. The command said that it had set the list, and the dropped server became the primary.

**Cause.** The group passed the list over in silence.

**Fix.** [It refuses it](decided-list-is-ignored-after-a-replacement.md).

**Test.** `RulingsTest.AListThatASetOutranksIsNotDecided`.

**Cost.** None.
