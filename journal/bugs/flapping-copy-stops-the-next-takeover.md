# A flapping copy stopped the next takeover

**Showed.** One copy of one shard was dropped by an OutOfSync and put back 3,000 times, in a pod of the default size. The next takeover took from 6 s to over 30.

**Found by** a model's test of the table's replay at 4e677a79.

**Cause.** Any change of a set threw the `CopyIndex` away, so each OutOfSync passed over every row. It counted as its ten bytes.

**Fix.** The index files rows under their primary and a candidate, and is told of each row that changes. Only the first OutOfSync to name a server passes over the table.
Merely keeping the old index was not enough: each record would still have gone through all the server's copies under other primaries. [The cost of a replay](../replay-cost.md) has the rule, and what was left aside.

**Test.** The stories of OutOfSync in `ReplayCost`.

**Cost.** Up to 40 bytes for each indexed copy in a pod of hundreds of servers, where it was 8. In a small pod it is 4 to 8. No format changed.
