# Without `keepalive`, a server whose daemon had died counted as a copy

**Showed.** A primary's disk failed and its daemon exited, while its process ran on. `doctor` found all well, and two plain replacements took the other copies.

**Found by** a model's test of the commands that change servers, at 9247dd15.

**Cause.** Only with `keepalive` did the pod look at daemons, though the process had seen the stream end.

**Fix.** Each sign of life names the daemon's run, or says that there is none, and the roll call asks every daemon. Both hold with or without `keepalive`.

**Tests.** `test_a_primary_whose_daemon_is_gone_is_no_copy_without_keepalive`, `ConfirmedCopies.ADaemonThatHangsIsNoCopy`.
