# `restart end` succeeded after its time had run out

**Found** by a model that followed the user's documents at 4e677a79.

**Problem.** A server had not come back and its shards had moved, yet the command exited with 0.

**Cause.** It could not tell a restart that had run out from one that had been ended.

**Fix.** `Status` says which, in `restart_ran_out`. The command fails until `restart end --now` has been run.

**Test.** `test_restart_end_fails_if_the_time_ran_out_before_it_was_called`.

**Cost.** It also fails if every server was back in time and only the command was late, since nothing records that.
