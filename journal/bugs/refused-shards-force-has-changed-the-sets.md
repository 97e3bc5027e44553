# `tenure shards --force` said that nothing had changed, and had overwritten sets

**Showed.** With a removed server or an unknown shard in its input, the command was refused, and a copy that was out of date had become the primary.

**Found by** the separate reviews of 0.2.0.

**Cause.** It forced the sets before the `Change` that checks the input. And `SetCandidates` took servers that had been removed.

**Fix.** The `Change` goes first, and a later failure says what has changed. A leader refuses a list that gains a removed server.

**Test.** `test_a_command_that_is_refused_has_changed_nothing`, `LastCopies.NoSetComesToRelyOnAServerThatIsLeaving`.

**Cost.** The command cannot force a set while the map's log is unavailable. `SetCandidates` still can.
