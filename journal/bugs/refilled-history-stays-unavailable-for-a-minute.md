# Refilled history stayed unavailable for a minute

**Showed.** A former cell stood still for five seconds during a copy. All members became whole, but some old epochs could not be read for another minute.

**Found by** an attack on [the fix that reads former cells](recovery-ignores-the-cell-that-a-group-has-left.md).

**Cause.** The leader took a checkpoint that only a silent former memory had for lost, and remembers a loss for `replace_after_ms`.

**Fix.** While such a memory is awaited, the checkpoint is only unavailable, and is looked for again.

**Cost.** Each read of such an epoch searches the members meanwhile.

**Test.** `SilentFormerCellOfLongAgo.LeavesNoEpochUnavailableOnceItIsCopied`.
