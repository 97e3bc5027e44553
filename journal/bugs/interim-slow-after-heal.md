# A volume without processes stayed silent after its daemons were back

**Seen.** The processes of a volume's homes were dead, and its daemons restarted one by one over several seconds. A write then waited up to 12 s more.

**Cause.** In the block device's own protocol, a daemon that had given up as the interim primary sat out four pauses, and each pause doubled with every failure.

**Fix.** That protocol is gone. In the replica library a claimant keeps its tenure while it waits for the other members, and its pauses do not grow.

**Test.** `test_a_write_goes_on_once_daemons_that_restart_one_by_one_are_all_back`.
