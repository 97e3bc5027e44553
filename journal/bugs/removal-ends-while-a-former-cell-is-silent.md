# A removal ended while a former cell was silent

**Showed.** A recovered group was copying its history from the cell that it had left, whose removal waited for that. Those servers stood still for some seconds. The removal ended, and two thirds of the history went with it.

**Found by** an attack on [the fix that reads former cells](recovery-ignores-the-cell-that-a-group-has-left.md).

**Cause.** The scrub waited for no former memory before it called a range lost, so the members counted as filled. A new leader asked other cells only once it had found a loss, and not at all while a member was away. And a replacement looked only at a group's present cell.

**Fix.** A former memory is awaited as a member is (`awaited_former`). A leader asks the other cells as soon as most members lack history. Removed servers count as unheard, so the last one of a cell is awaited too. A running memory that is being copied from cannot be replaced.

**Cost.** A removal or a move may wait `replace_after_ms` for a cell that is gone, and as long again after a change of leader. [A longer silence](long-silence-ends-a-removal-that-loses-history.md) gives up what only that cell has if it was down when it was removed, or the dead could never be. A group's status has a new field.

**Test.** `SilentFormerCell.*`, `ChangesTest.NoRunningServerIsReplacedWhileAGroupCopiesFromIt`.
