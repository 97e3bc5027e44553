# The last release recovered a group without its former cell

**Showed.** In the middle of an upgrade, a process of 0.2.0 led a recovery and forked at position 0, though upgraded servers of the former cell held the log.

**Found by** an attack on [the fix that reads former cells](recovery-ignores-the-cell-that-a-group-has-left.md).

**Cause.** That release reads only a group's present cell.

**Fix.** `tenure recover` refuses while such a process is up, if groups may have moved. The command of 0.2.0 and a bare `Recover` cannot be guarded: they reach the old process alone.

**Cost.** A recovery during an upgrade may need the roll finished first, or `--without-unreadable`.

**Test.** `test_the_last_release_is_asked_for_no_recovery_once_groups_may_have_moved`.
