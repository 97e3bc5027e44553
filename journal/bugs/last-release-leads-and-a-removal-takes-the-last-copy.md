# In mid-roll, a removal takes a last copy under a leader of 0.2.0

**Showed.** One server of seven ran 0.2.0, and led. With the set {5, 4} and server 4 off, this release's `tenure server remove 5` succeeded. So it did when the primary's list {5} was decided just after the removal had begun.

**Found by** an attack on the fixes for removals.

**Cause.** A leader of 0.2.0 takes a dead server for a copy, and takes any list. A reconciler of 0.2.0 does not ask again at the end. Only replacements were barred in mid-roll.

**Fix.** The command begins no removal while a process of 0.2.0 is up and any shard has a set.

**Test.** `test_a_pod_with_sets_removes_no_server_while_the_last_release_runs`.

**Cost.** In such a pod, a removal must wait for the end of the roll, or the old processes must be stopped.

**Still open.** `last-release-removes-a-server-unguarded`: an old process can begin and end a removal with no newer one asked. The same gap takes a pod's very first set, if it is made during a removal in mid-roll.
