# A local pod that was moved while its hosts lay killed lost its witnesses

**Showed.** The next local pod to start swept them up, and the moved one waited for an operator, as after a power cut.

**Found by** a fix of 0.3.0 or a separate review of one. Which was not recorded.

**Cause.** The sweep took a directory that it could not find for deleted. Nothing tells that from a move, unless a host runs.

**Fix.** Witnesses of hosts that did not stop cleanly are kept for a day after their directory is first missed, while `/dev/shm` is at least half free. The ports are given up at once, as before.

**Test.** `test_witnesses_of_killed_hosts_outlast_a_move_for_a_day`.

**Cost.** A pod that is killed and then deleted, without `tenure down`, holds a few megabytes of RAM for that day. One that is moved and left for longer still needs an operator.
