# A reader's unread watches cost writers their calls

**Showed.** Beside 400 unread watches, 40% of a modest writer's proposals failed with RESOURCE_EXHAUSTED.

**Found by** a model's test of the guards at 4e677a79.

**Cause.** A watch's backlog counted towards the limit, but for no role. So the writer's role seemed to hold the most.

**Fix.** A call's share includes what its stream holds.

**Test.** `test_what_waits_behind_an_unread_response_counts_against_its_reader[beside-a-writer]`.

**Cost.** None.
