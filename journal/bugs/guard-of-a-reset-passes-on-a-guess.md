# The guard of a reset passed on a guess

**Showed.** A primary without a process served on after a reset that needed no `--daemons-stopped`. It read old data and acknowledged a write that was lost. The operator had first reset or shrunk the set to a member without a process, or the only member with a process was drained.

**Found by** a model's test of the key-value store at ba378c33.

**Cause.** `check_last_primary_stops` passed a set that was new or too small for writes, though the change which had made it so was unchecked and no daemon had heard of it. It also took any member's process for proof, though a process tells a follower nothing.

**Fix.** The check passes if every process is up, or if a member with a process is the primary or is about to be. Every reset, and every shrink that stops writes, is checked, so such a set shows that the check has been passed.

**Tests.** `test_a_reset_beside_members_out_of_reach_needs_the_operators_word` and `test_a_drained_members_process_does_not_stand_for_the_operators_word`.
