# A list of 0.3.0 undid an eviction

**Found by** a model's test of the operator's tools at 6b0a3bfc, as a lead.

**Showed.** After an upgrade from 0.3.0, while some group had yet to have a leader, a real pod stalled after a forced replacement. That stall was not traced. In a staged test the old list put the blank machine back.

**Cause.** Until every group has copied the map's old lists, each new map offers them again, with its own version as the ticket. That outranked what the eviction had left.

**Fix.** Old lists pass over such a shard.

**Test.** `MapRecords.AnOldListDoesNotUndoAnEviction`.

**Cost.** None.
