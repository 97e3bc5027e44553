# A removed server in a list blocked an OutOfSync

**Found by** a model's test of failovers at 4e677a79.

**Showed.** A shard whose list named a removed server never dropped another copy.

**Cause.** A first set was compared with an empty one, so the removed server counted as added.

**Fix.** `Table::set_of` gives the candidates from any source, and a change is compared with those.

**Test.** `OneSet.ARemovedServerInAListHoldsUpNoDropOfAnother`.

**Cost.** None.
