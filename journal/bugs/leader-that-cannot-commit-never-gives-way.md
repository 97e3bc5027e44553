# A leader that could not commit never gave way

**Showed.** A leader reached three memories, of which one had a full or hung disk. It kept its groups for good, though its cell-mates reached four sound ones.

**Found by** the separate reviews of 0.2.0.

**Cause.** Its fitness counted the members that answered, and not those that worked.

**Fix.** A process is less fit while absent members hold up its ballot and silent ones could make up for them (`Campaign::is_cut_off`). It stays so once it is deposed, until that changes,
so each tries at most once. And while a group's leader is less fit than others, those further back try in their turn, as they do when there is none.

**Test.** `LeaderThatCannotCommit` and `CutBesideBadDisk`, in `tests/sim/stuck_leader_test.cc`.

**Cost.** With one bad disk and two dead members nobody can commit, and the group changes leader once for each process before it comes to rest. At first [all of the cell's did](split-cell-with-full-disks-never-rests.md).
