# A replacement answered for a primary's change

**Found by** a model's reading of 0880c872, and then staged twice.

**Showed.** A primary dropped a dead server from a set while `server replace` evicted the same server. The primary heard `DECIDED`, though no record of its own was written. A created shard then stayed `is_new`, which tells the next primary that nothing was ever acknowledged.
In the second staging the set was in doubt. A change without `lost_through` was `DECIDED`, and the set stayed in doubt.

**Cause.** `verdict_on` took a request for a repeat if the next version had the same servers and was a set. That guessed who had made the version. An eviction makes such a version too, and ends neither the doubt nor `is_new`.

**Fix.** The table records the **author** of each set's version: a tenure, named by its token, or an operator. Every other change of the version resets the author to nobody, and so does a loss. Only the author's request is a repeat, and any other gets `CONFLICT`.
A new kind of change, such as a view that shrinks sets, is therefore safe unless it names an author.

**The same guess elsewhere.**

| Asker | Before | Now |
|---|---|---|
| An interim primary's change | An eviction, or an earlier claimant's change, answered for it | The author is its claim's token |
| An operator's forced set | An eviction or a primary answered for it. So did its own try from before a loss, while the set was in doubt again | Only an operator's change since the last loss. Two operators who ask for the same servers on one version still answer for each other, since their records would be equal |
| `OutOfSync` | Its short form has no shortcut. Its long form is a primary's change, and had the bug | Both forms make the tenure the author |
| A claim, or `tenure resume` | Each reads a recorded fact: the claim, or the end of the doubt | Unchanged |
| A list for a shard whose set has those very servers | It is passed over as done | Unchanged. A list ends no doubt and no `is_new`, so the answer promises only the candidates, and those hold |

**Not chosen.** To skip the shortcut while a shard is new or in doubt, which mends the two cases and leaves the guess. To keep one bit for "a primary asked", which every end of a tenure would have to clear.
To store tokens in checkpoints, which could add 4 MB to a group of a million shards. A checkpoint has two bits a row, since only the present tenure can repeat a request.

**Cost.** 8 bytes of RAM for each row, once a group has a set.

**Tests.** `Sets.AnEviction*` and their neighbours, and `ReplacedServer.DoesNotAnswerForAPrimaryThatDropsItToo`. The simulator now fails any `DECIDED` whose version no request's record made, and so catches the planted `kEqualSetIsRepeat`.
