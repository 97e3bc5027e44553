# `tenure shards` misjudged created shards

**Showed.** In three ways.

- `failed-shards-force-has-changed-other-sets`: a removed server in a created shard's list failed the command, after another shard's set had been replaced.
- `total-cannot-pass-a-created-shard`: the pod wanted a list for a created number whose drawn servers were gone, and the command stripped that list.
- `total-passes-over-a-created-shard-without-a-word`: a shard that was created while the total rose passed for one of the new ones.

**Found by** a model's tests of the operator's tools, of the documents' steps, and of a pod under stress, all at 4e677a79.

**Cause.** The command took created shards out of the change, which alone checks the input. It also judged overlaps by a status from before the change.

**Fix.** Lists within the new total stay in the change. Those beyond it go through the pod's own check first, as a change that is only checked. Overlaps are read back afterwards.
The tests are the last three of `tests/promises/test_final_answers.py`. The third stages a race, so it need not fail on every run without the fix.

**A wrong turn.** I first let an unforced total pass over a created shard's list too. An existing test showed that this refusal is wanted: the command would have succeeded without setting a list that it was given.

**Cost.** One more call where created shards are named, and a read of the added numbers' candidates.
