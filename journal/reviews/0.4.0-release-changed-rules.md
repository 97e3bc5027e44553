# A second reading of the rules that were changed just before 0.4.0

A separate review read each change to an existing rule or act of the promise check, and one to the simulator's auditor. It wrote none of them. It asked whether the old rule was wrong, and whether the new one is as strict.
The verdicts come from reading the rules beside the product's code and documents. No real pod was run for them.

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `old_copies` waits until no process leads (49d61f87) | Yes. It demanded a refusal where D118 already let a paused leader refill a copy and go on | Yes. Every group must still refuse. The old timing is kept in `leaders_among_old_copies`, where a group that goes on is allowed no loss |
| An announced restart ends when the `Change` arrives (49d61f87) | Yes. The command exits only after every group knows, and shards may rightly go home before that | Yes, but for the moment between the arrival and the decision, which no client can see. Without the log's line the window is as long as before |
| `copies_that_rejoined_stay` goes by versions (49d61f87) | Yes. A daemon may ask for a drop before it hears that the copy was added | Stricter. A request that lost to another no longer excuses a drop |
| `filter_adds_nothing` looks back over values decided at once (180541ff) | Yes. By rule 4 of failover, the primary before those values is owed the `Failover`, which may come after their `Settled` | **Not at first.** It also looked back over a value that was in force, and had settled, before an ordinary failover. Since 6304c293 the earlier primary must have had a fault |
| A daemon that the recorder kept silent is a fault (180541ff) | Yes. The pod must take shards from a daemon that is silent for its whole time | **Not at first.** The silence is measured, and covers only that server and that time. But it also excused the server's process in `deadline_brings_answers` and `failover_reaches`, until 6304c293 |
| `one_shard_for_each_request` passes over the refusal of another number (befa7684) | Yes, for the new act that sends one id with three numbers | **Not at first.** It passed a creation whose first try began after the refusal. b3124c10 catches that again |
| The auditor counts a seal's renewal as a new tenure | Yes. The shard has a new token | Yes. It has the condition that `given_to_run` already had |
