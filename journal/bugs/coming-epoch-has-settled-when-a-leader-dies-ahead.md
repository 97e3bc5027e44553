# The coming epoch has settled, when a leader dies while its log is ahead

**Showed.** The logs were ahead of time, and their leader's process was killed. One call of `coming_epoch()` gave 19, though epoch 65 had settled in every group. The death of another process did no harm.

**Found by** the recorder, with seed 420104.

**Cause.** Only a leader says that a log is ahead. While there is none, a status gives the clocks' time as the pod's, and the library goes by that.

**Fix.** Both libraries ask again while the shard's group has no leader, or, without a shard, while no group has. That rule does not mention clocks. They must still answer beside a group that is down,
so the wait ends after two timeouts or a second. The script that had shown the bug in the second of two pods then gave no settled epoch in ten.

**Test.** `test_the_coming_epoch_waits_for_a_takeover_and_not_for_a_group_that_is_down`, and `ComingEpoch.NeedsTheLeaderOfTheShardsGroupOrElseAnyLeader`.

**Cost.** `coming_epoch` and `tenure propose` take that much longer for a group that is down. If such a group's log is ahead, and it resumes just after the wait, the epoch may still have settled.

**Separate review.** On real pods whose logs were 20 s ahead, it killed or paused the leader three times each. None of 13,000 coming epochs had settled, nor any that the leader gave on its return.
Only mocked tests had been left, so `tests/clients/test_coming_epoch.py` now stages the takeover. It fails without the wait.
