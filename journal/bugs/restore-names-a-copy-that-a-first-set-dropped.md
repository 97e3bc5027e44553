# A restore or a recovery names a copy that a shard's first set dropped

**Showed.** A shard had only an operator's list, {3, 1}, when the backup was taken. Its first set then dropped server 3. The restored pod named server 3 at once, while it withheld the next shard, which had a set.
The README called this a limit with no fix. A separate review pointed out that the pod could see that it keeps sets.

**Cause.** A loss withheld only the shards that had sets in what was left of the log. The lost part may hold a shard's first.

**Fix.** `sets` is part of the pod's shape, and on unless the plan says otherwise. The files of older pods do not mention it, so they keep sets. Without it `SetCandidates` is refused.
With it a loss withholds every shard of the group, and those that are added before an operator has answered for all, since the loss may have taken a growth too.
The checkpoint that starts the branch says so, and is not derived from the log. So old logs and old losses read as they did.
`tenure resume` ends the wait, and the block device begins no blank volume that is `in_doubt`.

**Options.**

| Option | Why not |
|---|---|
| Withhold all only if some shard has a set | A backup from before the pod's first set shows none |
| Let the map note the first set | A backup's map is as old as its logs |
| End the wait with `tenure shards --force` | That gives 250,000 shards sets, which then outrank the map's lists and hold up removals |
| End it with proposals | The values become clients', and never go home. The command would have to place shards |
| One word for a whole group | It needs a new call. An entry of `SetCandidates` needs one flag, and lets an operator leave out the shards that have sets |

**Wrong guess.** That the table could do without a flag, by marking every shard's doubt as ended in a pod without sets. Shards that are added later have no mark, and an old pod with an old loss would have withheld them.

**Test.** `tests/promises/test_resume.py`, `Withheld.*`, `Sets.ALossWithholds*`, `test_a_volume_whose_first_set_is_lost_does_not_begin_blank`, the planted bug `LossNamesShardsWithoutSets`, and `withheld_after_a_loss` in the promise check.

**Cost.** One more command after each recovery and restore, for a user who has no sets. Its word can be false. `resume` refuses where it sees a set, unless it is forced.

**Separate review.** On real pods, no shard had a primary after two losses in a row, a restart of every process, a power cut, a rebalance, a drain, a new list, added shards, or proposals without `lost_through`.
Nor had any after a loss that followed `tenure resume`, or in the restore of a pod that had been resumed. The same held for the backups and the pods that 0.1.0, 0.2.0 and 0.3.0 stored, and `tests/stored` now checks it for their backups.
A loss that an older release has recovered from stays as that release left it: only shards with sets are withheld.
