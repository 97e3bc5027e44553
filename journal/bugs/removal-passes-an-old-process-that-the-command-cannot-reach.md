# In mid-roll, a removal passes an old process that the command cannot reach

**Showed.** Server 0 ran 0.2.0, and led. With the set {5, 4} and server 4 off, `tenure server remove 5` succeeded through a tunnel to server 1. `tenure recover` had the same hole.

**Found by** an attack on the guard of removals in mid-roll.

**Cause.** The command took a process that was up, and did not answer its ping, for a new one.

**Fix.** For such a process it goes by the version in the pod's status. If there is none, the process counts as old. Removals, replacements and recoveries share the rule.

**Test.** `test_the_last_release_bars_a_removal_though_it_is_out_of_reach`, and `test_the_last_release_is_asked_for_no_recovery_once_groups_may_have_moved`.

**Cost.** Versions come from a cell's board. In format 1, while the board of a cell cannot be read, an operator behind a tunnel may have to run the command on a server.
