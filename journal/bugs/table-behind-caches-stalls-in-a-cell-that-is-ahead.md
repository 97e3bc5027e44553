# A table behind fan-out caches stalled in a cell that was ahead

**Showed.** One cell's hosts went 20 s ahead. There a table of one server's shards had every epoch of the other cells on time, and took them for 20 s old.

**Found by** a separate review of [the fix for clients](client-goes-by-the-clocks-of-its-servers-cell.md).

**Cause.** A process learned of another cell's time only from a leader's own answer.

**Fix.** Leaders tell their time to caches too, and a subscription bears its sender's. So a cache can say by how much each leader is behind the subscriber at least.
A delay can only lessen that, and the cache's own time plays no part.

**Test.** `CachesInCellAhead.*`.

**Cost.** Trailing fields in three messages, which 0.2.0 passes over. A cell's cache is sent about 7 more bytes for each group and epoch.
A cache keeps a leader's time as long as its answer, so for a second or two after a leap of all clocks a table may allow for lateness that has not been shown.

**Left open, and [mended later](table-on-a-detour-stalls-in-a-cell-that-is-ahead.md).** A table judges all groups by its first server's time, also those that it gets through a second, of whose leaders the first hears nothing.
The libraries would have to ping every server that carries a group, and keep a time for each. To go by a standby's last ping would let an old table pass for current after a leap.

[The time also swung](time-swings-in-a-cell-that-is-ahead.md) in such a cell.
