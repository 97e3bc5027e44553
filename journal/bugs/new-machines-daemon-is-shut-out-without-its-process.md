# A new machine's daemon was shut out while its process was down

**Found by** a model's attempt to break [the refusal of a replaced machine's daemon](replaced-machines-daemon-passes-for-the-new-one.md), before that was released.

**Showed.** On a server that had ever been replaced, a storage daemon started while its process was down. Every peer refused it until the process returned. With one more home dead its shards took no writes, and after a restart of all daemons they answered no reads. 0.6.0 served in both cases.

**Cause.** Only its own process told a daemon its machine's number, so it greeted as the server's first machine.

**Fix.** Such a daemon asks in each `Ping`, and tries one process after another. A process confirms the number by the daemon's address. [The design](../identity.md#machines) has the conditions, and the two gaps that are left.

**Tests.** `test_a_new_machines_daemon_serves_without_its_process_and_the_old_ones_does_not`, `test_a_process_confirms_a_daemons_machine_only_where_it_has_met_it` and `ReplicaIdentity.ADaemonEndsIfItsOwnProcessIsOfAnEarlierMachineThanWasConfirmed`.
