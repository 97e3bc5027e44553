# One call stalled every leader in turn

**Showed.** A `Read` that named one shard 262,144 times, for an epoch with a long past, had 7 of 8 servers declared dead. So, less so, did one `SetCandidates`. The new test found the same of proposals at once or too far off.

**Found by** the separate reviews of 0.2.0.

**Cause.** A slice was measured between requests, by their entries alone, and some passes were in no slice. The router handed all that was open to a new leader in one step.

**Fix.** A query has at most 65,536 entries, or 2,048 lists. A shard's past is undone once for each query, and counted. Every pass that judges a request, and every record, takes a slice. The asking process sends lists, and sends again, a slice at a time. Each kind of request has room of its own at the leader, and modest callers have a reserve and every other turn.

**Test.** `EveryMethod.*`, at a leader and at its successor.

**Cost.** A field in `Query`. Parts of a very large call may be answered at different moments, or be refused apart. A record has about 65,536 proposals at once, so under a flood the rest may lose to the tick.
