# A replacement erased the only good copies of a shard

**Showed.** Two daemons were away, so a shard's set shrank to the third, whose disk was then lost. The two returned with every acknowledged write, and the shard waited for an operator.
`tenure server replace` then approved each of the two without `--force`, and no disk had the shard.

**Found by** a separate check on real pods. [A removal](../moving-copies.md#the-rules) had had the same gap.

**Cause.** A replacement asked only whether a member of the set would be left.

**Fix.** It is refused while any set that is smaller than its homes has fewer than two other members, or than `min_copies`. Two cases are let through.
A server whose process and memory are both down must stay replaceable, since two dead machines leave such sets too. And a replacement that has begun has itself taken the server out of the sets.

The first mend looked only at shards that have the server as a home. But an operator or a rebalance may have moved the homes since, and the old copies stay until the new ones are filled.
The second did not count the server itself as going, so two replacements could leave a full set of three only a member whose disk was blank.
The third went by the process alone, to keep an older test as it was. A separate review then erased a good copy on a real pod whose process had been killed.
Sets that no daemon or primary has touched do not count: only replacements and operators shrink those, and neither leaves a good copy behind.

**Tests.** `ReplacedServer.ThatALoneMemberHasDropped*`, and the planted bug `ReplaceBesideLoneCopy`.

**What is left.** The pod cannot tell a dead machine from one that its operator has switched off. So replace a working machine before you stop it, or keep its disk until its shards have their copies back.
A full set is never a reason to refuse, so a shard with two homes rests on one disk during any replacement.
