# `tenure shards` reports a list that a set has outranked

**Problem.** The command looks for sets only among the shards that exist, and took their number from `Ping`. A process that has just started can tell of an old map, as two of fourteen did in a test that killed processes.
For a newer shard that had a set, the command then neither refused nor, with `--force`, overruled the set. The group passed the list over, and the command said "Candidates were set".

**Fix.** It takes the number from the answer to a `Change` that changes nothing, which has the newest map. A backup does the same.

**Cost.** One more call, which leads the map's log and writes no map.

**Test.** `test_a_set_is_found_though_the_server_asked_has_yet_to_hear_of_its_shard` failed before. It lowers the number in `Ping` on its way, since a real process catches up too soon for a test to rely on.
