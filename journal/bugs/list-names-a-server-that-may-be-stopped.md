# A list could name a server that was being replaced, or only drained ones

**Found** by a model that read the code at 4e677a79.

**Problem.** A list could add a server after its replacement had taken it out of every set, so the blank machine would pass for a copy. Lists, and shards added by `--total`, could also have only drained candidates.

**Cause.** Creations, lists and additions of shards each had their own test of servers.

**Fix.** `check_new_copies` is that test, by the map before anything changes, and by each group's roster in order with its other records.

**Test.** `ChangesTest.NoShardIsGivenOnlyDrainedServersOrOneThatIsBeingReplaced` and `RulingsTest.AListGainsNoServerThatIsBeingReplaced`.

**Cost.** Such changes wait for the maintenance to end.
