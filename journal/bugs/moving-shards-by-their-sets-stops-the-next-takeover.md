# Moving shards by their sets stopped the next takeover

**Showed.** In each of 3,000 epochs one shard got a set without its primary. The next takeover took 12 s or more.
On the machine of the fix it took only 0.85 s and five deposed ballots, which is within the script's limit. The count of steps showed the bug there all the same.

**Found by** a model's test of the table's replay at 4e677a79.

**Cause.** Such a set raised a flag, and the next seal passed over every row to lower it. Lists, forced sets and evictions did the same.

**Fix.** The table keeps the rows that name an outsider, and a seal looks only at those. A restore finds them in one pass. [The cost of a replay](../replay-cost.md) has the rule, and what was left aside.

**Test.** The stories of sets, lists and evictions in `ReplayCost`. Twenty such epochs took 71 million steps in a group of 131,072 shards, where 3 million are allowed.

**Cost.** None.
