# A proposal just after a creation lost to that birth

**Showed.** `tenure propose` failed for a shard that had just been created, with no rival and no fault: 3 tries of 10 with the default epoch.

**Found by** a model's test of a user's tasks at 4e677a79.

**Cause.** A birth decides its shard's next instance. `coming_epoch` went only by the group's clock, and so chose that very epoch.

**Fix.** A group's status has `last_birth`, and both libraries and the command choose a later epoch. A status is never older than the call for it, so it has every creation that was answered before.

**Left aside.** Holding the creation's answer until its epoch has settled needs no field, and would serve old libraries too. But every creation would take half an epoch in place of a millisecond.

**Test.** `test_a_proposal_just_after_a_creation_is_for_an_epoch_after_the_birth`, which covers Python and, through the command, C++.

**Cost.** While a group has a birth that has not settled, the coming epoch of all its shards is one or two later. The status has one more field, also between processes.
