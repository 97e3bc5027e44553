# A reset that was made reported a conflict

**Showed.** `tenure shards --force --reset` answered `CONFLICT` and said that it was safe to repeat, though the shard had been reset. A repeat could have given up later writes.

**Found by** the block device's tests, which then tolerated it.

**Cause.** A leader gives its verdict from the table once it has confirmed that it leads, and the table knew only who had made the present set. A reset gives the shard a new primary, whose first act is to change the set.

**Fix.** The table also remembers operators' last 8,192 shrinks and resets, and stores them in its checkpoint. Such a request is `DECIDED` with the version that it made, whatever has followed. A loss clears them, since `DECIDED` would say that the new doubt has ended.

To answer straight from the record would have needed no state, but would not have covered a repeat after a lost answer or a new leader. To remember one change for each row would have made the largest checkpoint too large.
The author of the present set is still recorded, since one call may change more than 8,192 sets of a group.

**Tests.** `OperatorsSet.IsStillDecidedOnceThePrimaryHasChangedIt` and `Served.AResetIsToldThatItWasMade*`. The simulator now fails any such `CONFLICT`, and catches the planted bug `OvertakenResetConflicts` in its second seed.
