# A repeat of `tenure upgrade` failed while the pod switched

**Showed.** A command was killed just after it had asked for the switch. Its repeat exited with 1 and said that no switch was decided, though the pod was switching. `upgrade-faults_a` failed so in 2 runs of 4.

**Found by** a model's runs of the timed tests at 9247dd15.

**Cause.** The repeat looked at the pod once, before the switch was decided. The pod then refused its announcement of a restart, as it refuses every change during a switch. Only a failure of the later step made the command look again.

**Fix.** After a failure of any step, the command asks the map's log whether the switch is decided, and if so finishes it.

**Test.** `test_a_repeat_finishes_a_switch_that_is_decided_after_its_check` holds the repeat on a full pipe, between its check and its first change.
