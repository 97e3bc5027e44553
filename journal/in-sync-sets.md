# Candidates as the copies that are in sync

A failover could pick a copy that had missed writes, and candidates were no cure. They lived in the pod map, which is written whole: with
250,000 lists, one change was 2.2 MB. Worse, the map is not ordered with any group's log. A leader may go by an older map than its
predecessor did, so "the removal was decided" said nothing about the next failover.

## Where a set lives

| Option | Ordered with failovers | Cost of one change |
|---|---|---|
| The pod map, with changes in place of whole maps | No. Every leader would have to fetch the newest map before each failover, and epochs must never wait for the map | Bytes |
| In the value's tag | Yes | 32 bits hold three servers at most, and a change waits for an epoch or takes one |
| **A record in the group's log** (chosen) | Yes | 5 bytes a copy, and one record for a whole batch |

The map's lists stay, for shards that have no set. I looked at three ways to join the two. *The later wins* needs an order between the map and
the log, which is what is missing. *The set must lie within the map's list*, as in Kafka, would send a primary to an operator for every new copy.
So a set simply outranks the map, and an operator who means to overrule it says `--force`. That is also the right guard for a step that loses data.

## What a change is conditional on

My first plan had one condition, the primary's epoch. Going through the ways that a request can be late gave three.

**The tenure.** "Is the caller the primary now?" is not enough. P brings X up to date and asks to add it. The shard goes to Q, who writes without
X, and comes back to P. The request arrives. So the table has to know when each tenure began, and a checkpoint has to keep that. I tried to avoid
those bytes. Taking the checkpoint's epoch for the start refuses every primary that has a long tenure. Keeping it only for shards that have a set leaves
the hole open for the first change. It costs 1 byte a shard in a young pod and up to 5 in an old one, in every pod. Checkpoints are spaced by their
size, so history does not grow faster; a takeover reads more.

**The version.** Within one tenure, "add X" can sit in a paused process while its repeat is decided, and then "drop X" too. A compare-and-set on a
counter voids it. A sequence number from the client would spare the first read, but costs more in checkpoints and starts again when a daemon does.
A new primary has to read the set anyway.

**Values decided at once.** One for a coming epoch is final, and may name the very server that is being dropped. Nothing can take it back, so the
drop is refused until then, for at most 64 epochs. In the other order, the leader leaves such a proposal out of its record and holds it for the seal.
It does not refuse it at once, since a copy of the query could win after the server is added again ([refusals.md](refusals.md)).

## What else had to change

- `GetCandidates` was answered from the local map, and now asks the leaders. It can be refused under load, and can be unavailable. An entry
  marked so would read as "any server" to an older client, so the call fails whole unless the caller asks for `partial`.
- A process used to refuse a proposal for a non-candidate by its own map. It already asked the leader about the instance first, so that
  answer now also says whether the shard has a set, and if so the proposal is passed on after all.
- Neither call counts against the allowance of reads or proposals. After a death, writes on the data path wait for them, and that is when the pod is busiest.

## When a recovery takes changes back

The last records are gone, so nothing in the pod knows which sets changed. Even a shard with no set may have had one. On real processes, the block device then served a copy that had missed a write.

| Option | Verdict |
|---|---|
| Name no primary for the group's shards until an operator says so | No. It stops every shard of a pod that keeps no sets, and the operator knows no more than the pod |
| Mark each shard as in doubt until its set is next changed | No. It is a new field of the checkpoint, with a byte for each shard, to say what the copies already know |
| **Give the group's last lost epoch with each answer** | Chosen. The table has it already. A copy whose version has a later epoch proves that the doubt was settled |

With no set to go by, a tie between restarted copies cannot be broken: one may have a write's version without its bytes. So they are compared, and the volume waits if they differ.

## Why an operator's lists stay in the map

`tenure shards 1=3,4,5` still writes the whole map. That costs about 9 bytes for each list that the map holds, and primaries' sets add nothing to it. I looked at sending the command to the groups' logs, and deleting the map's lists. It is not simpler.

- `Change` adds shards and sets their candidates in one decision, with one verdict. Through the logs it would be one decision for each group, some of which may be unavailable, and an added shard could get a primary with no copy before its list arrived.
- `Change` is safe to repeat at any time. A set is changed only from its present version, so the process would have to read and retry, and a late repeat could overrule a primary.
- Version 0 is how the command knows that no primary keeps the list, and so that it needs no `--force`. The log would need a further mark for that.
- Maps and backups that hold lists must still be read, so the old way could not be deleted.

A tool that changes many lists often can use the logs already: `SetCandidates` with `force` costs the same few bytes as a primary's change.

## Figures

`build/benchmarks/drop_candidates` on an idle 32-core VM, six seeds: 100,000 drops took 22 to 42 ms. The first version met the target, and I did not
profile it. A drop adds 25 bytes over five copies. Every fifth round or so brings on a checkpoint in each group and adds about 100; the mean is 42.
[Five more seeds](reports/drop-candidates.txt), at a8bda6b, took 22 to 36 ms, and their ten rounds with a checkpoint added 98 or 99 bytes. Three quarters of that is the checkpoint of all 250,000 shards, which the rounds before it
earned too. Leaving out a table's trailing shards that have no set would bring it well under 100, but only because this benchmark drops the first 100,000, so we did not.

## What the checks found

The simulator caught each of six planted bugs within 21 seeds, and nothing in the pod in 60,000 storms. With changes of the pod, six of 8,000 seeds failed.
That was the oracle: a recovery can go back on added shards, and it had kept their sets.

A test on real processes killed a primary and expected the second of its list. Once it got the third, which was the group's leader: after an exit
everyone else is in doubt until heard from, and the leader is not. Waiting for the second would cost a timeout whenever that had died too, so the
rule stays "first eligible", and the test of the order now uses a silent death.

## A removal's last step

A removal asks again before it ends, and waits for as long as that is so: `tenure server list` and `tenure doctor` name the shard. Meanwhile a primary's list is taken as usual, even if it has only servers that are leaving.
It is then in the group's log, and holds the removal up until the primary has added a copy that stays. An operator's list of that kind is `REFUSED`. `tenure server undrain` calls a removal off.

Once nothing holds it up, the removal takes its **last step**: each group's log **retires** the server, in order with the changes of its sets, or refuses because of a last copy.
If all have retired it, it is removed. If not, the step is taken back and tried later. In between, a list that would rely on the server is `UNAVAILABLE`, and afterwards it is `REFUSED` or taken as usual. No list can gain a server that has been removed.

So a primary is never refused while the server is there, and the server is never removed after `DECIDED`. The pod cannot see your copies, though. It goes by the old set
if the primary says nothing, or has heard only `UNAVAILABLE` or `DEPOSED`, or speaks after its group's last step. So keep a removed server's disks until its shards have been served without it.

`Replace.force` overrules the check that [a replacement takes no last copy](bugs/replace-takes-the-last-copy-in-sync.md). It leaves the sets of silent groups, and those in doubt, as they are.
