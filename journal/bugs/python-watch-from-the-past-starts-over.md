# A Python watch from the past started over every 3 s

**Showed.** While one group was down, a watch with `from_epoch` fetched the same history of the healthy groups for ever.

**Found by** the separate reviews of 0.2.0.

**Cause.** It moved whenever a group had stalled, and its one stream began all groups again because one had had nothing.

**Fix.** Groups that have had nothing get a stream of their own, as in C++. A stalled watch moves to a server that is near the group, and otherwise ever more seldom.

**Test.** `test_a_watch_from_the_past_keeps_its_place_while_a_group_is_down`.
