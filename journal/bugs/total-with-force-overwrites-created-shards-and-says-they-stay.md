# `shards --total --force` overwrote a created shard

**Found by** a model's test of the operator's tools at e258ea16.

**Showed.** A list for a range of new numbers replaced the set of a shard that had been created among them. The command said that such shards stay as they were.

**Cause.** It passed over the deleted numbers among those that it added, but not the created ones.

**Fix.** It passes over both.

**Test.** `tests/promises/test_shards.py`, where shards are added past a created one.

**Cost.** To overrule such a shard takes a second command.
