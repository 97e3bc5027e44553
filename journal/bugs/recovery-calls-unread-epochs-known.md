# A recovery called epochs known that it had not read

**Showed.** The last copy of an old epoch had rotted since the last scrub. `tenure recover` called it known, and told the operator to erase the other disks.

**Found by** [the fix that shows earlier losses](recovery-calls-epochs-known-that-no-disk-has.md).

**Cause.** It reads only the end of a long history, and said the same of the rest.

**Fix.** It says where its reading began (`unread_through`), and calls known only what lies after that. The command says how to check the rest before anything is erased.
To read all would keep the group down for hours, and save nothing: a recovery writes over no old epoch, and a backup can read them once the group is up.

**Cost.** `Recover` has a new field.

**Test.** `LostHistory.IsEveryHoleAfterWhatItCallsUnread`.

**Closed** [since](unread-history-counted-as-kept.md).
