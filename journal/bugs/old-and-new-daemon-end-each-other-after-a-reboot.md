# An old and a new daemon ended each other after a reboot

**Found by** a model's test of the daemons' runs.

**Showed.** A daemon on `Serve` hung, and one with a table replaced it. The server's machine rebooted, and the old one called first. Both were told that a newer run had begun.

**Cause.** After a reboot, runs are put in order by marks that they bring back. A run on `Serve` had one among `KeepAlive`s but none among watches, where it passed for the newest.

**Fix.** `resume` also holds the newest epoch that the run has had, which is a watch's mark.
The first version gave none to a run that had never begun, which could then end a successor on `Serve`. The simulator showed that, as `races` seed 1077. Now every run that resumes has one, no lower than those that it follows.

**Test.** `test_after_a_reboot_an_old_daemon_gives_way_to_its_successors_table`, in both orders, and `test_after_a_reboot_a_run_that_never_had_a_token_gives_way`.

**Cost.** A few bytes in each response, and one empty response for a run that begins with no shard. A `resume` of 0.4.0 is still taken.
