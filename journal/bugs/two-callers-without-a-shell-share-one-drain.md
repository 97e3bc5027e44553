# Two callers without a shell shared one drain

**Found** by a model's test of the operator's tools at 54c72496.

**Problem.** Under `docker exec` or systemd, two operators drained the same server, and both were told that it was theirs.

**Cause.** A drain's owner was the machine and the parent's process id, which is 0 or 1 for all such callers.

**Fix.** Such a call gets a random owner, which the refusal of a repeat names. Any other owner includes its namespace of process ids.

**Test.** `test_callers_without_a_parent_of_their_own_share_no_drain`.

**Cost.** Such callers need `--owner` to repeat a drain.
