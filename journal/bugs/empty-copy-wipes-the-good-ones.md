# A blank disk wiped a volume's good copies

**Showed.** The set of a volume shrank to one server, which came back with an empty folder. The volume read as zeros, and the two whole copies were
refilled with them. An old snapshot did the same.

**Found by** the separate reviews of 0.2.0.

**Cause.** Nothing in a file said whether it was as new as the set, so a sole member was always believed. A refill began by erasing the version of the
copy.

**Fix.** Every change of the set is followed by writing its version into the members' files. Restarted members without it wait for all the homes, and
if a dropped copy is more than one write ahead of them, for an operator, whose command is in the log. A copy keeps its version while it is refilled.

**Test.** `test_a_last_copy_whose_disk_has_gone_back_is_not_served_and_wipes_nothing`, which follows the log's advice, and
`test_a_copy_keeps_its_version_while_it_is_refilled`.

**Cost.** One more sync when a copy is dropped. If every member restarts between a change of the set and that sync, or on files of 0.2.0, or after
`--force`, the volume waits for all its homes.
