# A list that was repeated after a recovery kept the blank machine

**Found by** a model's test of the operator's tools at d9f2a862.

**Showed.** A shard with one copy got a second, and the first was replaced. A recovery lost both steps. The operator repeated the list, and the blank machine became the primary.

**Cause.** Only a server that a list gained was checked, and a shard's only candidate is never evicted.

**Fix.** A change that gives an only candidate company vouches for it too (`vouches_for`). Lists, sets and the command share that function.
That alone left the blank machine as the only candidate, so `tenure resume` now refuses such a shard too.

**Test.** `RulingsTest.AListThatIsRepeatedAfterALossKeepsNoBlankMachineThatWasTheOnlyCopy` and `test_resume_gives_no_shard_to_a_replaced_only_candidate_without_force`.

**Cost.** Both commands also ask about a server that was replaced long ago.
