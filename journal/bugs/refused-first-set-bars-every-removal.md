# A first set that was refused barred the removal of any server

**Showed.** An unrelated server was said to have the shard's last copy. It came from [a fix](removal-takes-a-last-copy-whose-first-set-it-refused.md).

**Found by** a separate review that attacked that fix.

**Cause.** The leader remembered that it had refused a list, and not which.

**Fix.** It takes the list for the shard's copies, and judges that as it does any set.
[A later fix](leader-falls-before-a-removal-notes-its-wait.md) has taken its place.

**Test.** `LeavingPrimary.BarsNoChangeOfAnotherServer`.
