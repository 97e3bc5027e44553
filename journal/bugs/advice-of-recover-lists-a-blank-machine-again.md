# The advice of `recover` listed a blank machine again

**Showed.** A recovery lost a list and a later replacement. The operator repeated the list, as advised, and the blank machine became the primary.

**Found by** a model's attempt to break the fixes at 5f94e853.

**Cause.** Nothing compared the repeated list with the replacements that the map knows.

**Fix.** Unforced, `tenure shards` refuses to give a shard that is in doubt a server which has had a blank machine. In a pod with sets the group refuses that too, so a program that calls `Change` itself gets `UNAVAILABLE`.

**Test.** `test_a_list_that_is_repeated_after_a_loss_names_no_blank_machine` and `RulingsTest.AShardInDoubtGainsNoBlankMachineByAList`.

**Cost.** It also asks about a server that was replaced long ago.
