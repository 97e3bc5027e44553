# The filter of request ids filled up, until a group could create nothing

**Showed.** By arithmetic, a group refuses one new id in 500 once it has forgotten a million, one in four at five million, and nearly all at twenty million. "Use another id" then no longer helps.

**Found by** the model that wrote [the filter](late-repeat-of-a-creation-makes-a-shard.md).

**Cause.** An id must be refused for ever, a checkpoint is bounded, and a random id shows no age. No structure meets all three: n ids at an error of e need n log2(1/e) bits.

**Fix.** The request shows its age. The filter's refusal names an epoch `not_before`, which the caller gives with its next id. A request has no outcome before that epoch. So if all that the group has forgotten is older, the id cannot be among it, and the filter is not asked.
The command and the Python library do that by themselves for ids that they draw. The filter's refusal now goes into the log as any other, so that a try with `not_before` cannot take it back.

**Left aside.** A larger filter, or sorted fingerprints, only put the day off. A time within the id leaves too few random bits. A time from the caller's clock is unsafe if that is ahead.

**Test.** `Turnovers.StillCreateOnceTheirFilterIsFullAndNeverTwiceForOneId`, and `test_the_library_draws_another_id_if_a_group_takes_its_first_for_a_forgotten_one` on a real pod.

**Cost.** One field in the request and one in its answer. Nothing stored has changed: after a checkpoint, all that it holds counts as of its epoch, so an earlier `not_before` no longer helps, and the refusal names a new one. A caller that chooses its own ids, as every caller of the C++ library does, is still refused as often, and must take the step that the refusal names.
