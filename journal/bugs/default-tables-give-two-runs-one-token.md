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

**Separate review.** It ran daemons as programs of their own, in Python, in C++ and on generated code, with and without `keepalive` and `failover = "tick"`. They hung, woke and were replaced, and their process
restarted with and without its list of runs. Among 61 runs and 400,000 tokens none was shared, and none of the 9,450 changes that replaced runs had answered was decided. That was after two mends (`tests/clients/test_replaced_by_keep_alive.py`):

- A new run's first `KeepAlive` renews the server's tokens. The old table was given them, and could change sets until the new run watched. A life that is old in `KeepAlive` is now old in `Watch`.
  So that a program can leave and call again, the libraries reuse the life of its open table. A second `KeepAlive` beside the first is a new run, and ends the table.
- A daemon on generated code whose watch named no `life` was sent its successor's tokens. If that watch shares the connection of its `KeepAlive`, it now ends first.

A clone of a running machine knows the present run's life, and could change sets though its watch was refused. `SetCandidates` now checks its caller's machine too (`tests/server/test_foreign_daemon.py`).

Without `KeepAlive` on that connection, such a watch is byte for byte an onlooker's, which the API must go on serving. It can change no set, and the `.proto` now says at `primary` and at `Failover` that it gives no token.
A monitor with `primary` cannot keep working unchanged: 0.3.0's README gave daemons the same line. A call without a `life` cannot reach the Node, since the API refuses it unless it is forced or empty.
A table that is refused still becomes its program's newest run, so other clients of that program get `DATA_LOSS` from `set_candidates` until it is made an onlooker's, as its refusal says.
That is the known issue `refused-table-becomes-its-programs-run`. To note a run only at its table's first news would mend it, but two tables' news can come in either order, so both libraries would need to order their runs.
