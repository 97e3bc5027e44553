# A drain succeeded while its server still held a shard

**Found by** a model's test of the operator's tools at 6fba9d4d.

**Showed.** Two servers were added, and one was late, so both stayed joining. A shard had copies on server 3 and on the newcomer that ran. `drain 3` exited with 0, and stopping server 3 was then an unannounced failover. No data was lost.

**Cause.** A joining server counts as a copy, and takes a shard as the last resort, but gets none in a planned move. The command called such a shard stuck, and was content with that.

**Fix.** Only a forced drain leaves a shard behind. Any other waits, and says why. That is its whole cost.

**Test.** `test_a_drain_waits_while_the_other_copy_is_on_a_server_that_is_joining`.
