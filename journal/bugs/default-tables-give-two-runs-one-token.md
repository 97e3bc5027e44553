# Default tables gave two runs one token

**Showed.** Two runs of a daemon used the lines of the Python README. The first hung, and the second took over. When the first woke, its table was given the second's token,
and its request to drop the other copies was `DECIDED`.

**Found by** a separate review.

**Cause.** `exclusive` was off by default, every table gave tokens, and `SetCandidates` named no run. So any epoch of the tenure, which anyone can read, was enough to change a set.

**Fix.** A table with a `primary` begins a run, and other tables give no token. `SetCandidates` names a run, and the primary's own process checks it against its list of runs
(`Watches::admit_change`). The libraries find that process and name the run by themselves.

| Option | Verdict |
|---|---|
| Change only the libraries' default | No. A replaced run could still read the newest epoch and use that, and bare gRPC stayed unsafe |
| Take a call without a `life` while the server has had no named run, or from an admin | No. It would have kept older callers working, but two nameless runs are the very case, and a local pod hands out its admin token |
| Put the life into the seal, and let each leader check it | No. Any server could then take the call. But it adds to records and checkpoints, a late request of an old run could overwrite the new life, and a recovery would bring old lives back |
| **The server's own process checks it** | Chosen. That process already orders the runs, and a server is no primary without it |

A request that passed the check just before a new run began is still on its way. The seal with which the new run begins ends its tenure, so it is decided before that or never.
A replaced run's request goes on to the leader with an epoch that is in no tenure, so that its `DEPOSED` comes with the set's true version.

**Wrong guess.** That a table with a read token could fall back to looking on. A daemon with the wrong token would then fence with 0 in C++, in every run. It is refused, and told of both remedies.

**Test.** `tests/clients/test_present_run.py`, `RunsTest.*` and `tests/pod/scripts/runs.txt`. In the simulator old and new runs change sets, and `OldRunChangesSets` is caught.
The promise check has the rule `replaced_runs_set_nothing`.

**Cost.** A daemon's table fills up to 400 ms later, and a client that knows many servers opens one more connection. A primary's change is no longer hedged through a second server.
While its own process is down, a run's table hears nothing, and says that it has stalled. A program that takes the epochs of a plain watch for tokens cannot be told from an onlooker, but it cannot change a set.
