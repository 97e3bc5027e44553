# A new request id passes for a forgotten one

**Found by** the model that mended [the full filter](filter-of-request-ids-fills-up.md).

**Shows.** Once a group has forgotten a million ids, it refuses one new id in 500, unless the request has `not_before`. The command and the Python library repeat with that by themselves, but only for ids that they draw.

**Cause.** An old id must be refused for ever, a checkpoint is bounded, and an id of the caller's shows no age. No structure meets all three.

**Open.** Neither a process nor a library can supply `not_before` for such an id, since the call may be a late repeat, and would then make a second shard. Only a demand that every caller give it would end the refusals, and that would break each of them for a rare delay.

**Test.** `tests/defects/new-request-id-passes-for-a-forgotten-one`, which is expected to fail.
