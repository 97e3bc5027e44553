# Homes in a group's log

## The problem

In 0.5.0 one list said both where a shard's copies belong and which of them are in sync. A study of that release's 367 bugs put 41 down to operators and primaries writing that one list, which was the largest single cause.
A trial as a user showed the other side of it. The guide told each store to keep its shards' homes itself, so moving a copy needed a second consensus service, and a new rack stayed empty.

Three mechanisms stood in for the missing fact:

| Mechanism | What it did |
|---|---|
| Additions | An operator's new copy waited until the primary had taken the shard over and released it. The leader kept a wait for each shard, and asked again and again |
| Overruled tenures | The table marked the tenure, a seal ended it, and the operator's answer was held until then |
| Full sizes | A set guessed how large it should be, from how it had grown and whom it had dropped |

[The rules and their model](copies.md) came first. This entry has what was built of rules 1, 2, 3 and 6. All three mechanisms are deleted.

## What was built

- **A store of homes beside the store of sets.** A row has 8 bytes, and holds three servers. Homes that equal the draw are not stored.
- **Four records:** a primary's sets, homes, a succession, and an operator's shrinks and resets.
- **A reset is a hop,** as a birth is. The record that makes the set also ends the tenure, so no mark is needed, and the last primary is never told of that set.
- **Homes in every event.** A page of tenures says in two bits that they are the set, or the draw, or listed. Only listed ones take bytes.

## What homes cost

These are of a loop that writes and reads a page of 100,000 entries, in a pod of 48 servers with three homes to a shard. Each is the least CPU time of 15 rounds, on a machine that was busy, so differences below 10 ns mean nothing.
We did not time a whole failover with and without homes.

| A shard whose | Leader, ns | Process, ns | Bytes in a page | Bytes of homes in a checkpoint |
|---|---|---|---|---|
| Homes and set are drawn | 43 | 40 | 12 | 0 |
| Homes are drawn, and set has lost a server | 44 | 83, or 141 with zones | 10 | 0 |
| Homes are its own, and equal its set | 35 to 47 | 30 | 12 | 2.3 |
| Homes are its own, and set has lost a server | 65 | 34 | 17 | 2.3 |

A ticket adds at most 1.3 bytes to a checkpoint, and 4,096 servers double the rest.

**The second row misses the aim,** which was that drawn homes make no event dearer. The leader pays nothing, but the process draws the homes, and the event on the stream has four more bytes. That is 1 to 3% of the 4 µs that a shard's failover takes in all.
The leader could list them from its own draw instead, which would move the cost to where a failover is slowest. The third row first took 57 to 60 ns, when the leader built a list to compare.

## Options that lost

| Option | Why it lost |
|---|---|
| Keep the homes in the set's own row | A view reads only the set. A row of 32 bytes holds four servers, and could not hold both lists while a copy moves |
| Rewrite every shard's homes when a server gets a new id | That stores homes for a sixteenth of the default pod at each replacement, and misses the shards that are added later. A succession is one entry for the group |
| A version for the homes, with compare-and-set | An operator would have to read before each write, and a range of a million shards would fail on any one. The tickets that ordered lists already order homes |
| Keep each shard's ticket for good | With 16 homes and unrelated tickets, the largest checkpoint no longer fitted in a write. A group now tells only the last 1,023 apart, and refuses a change that is older |
| Let a change of homes raise the set's version | It would void a primary's request that is under way, and make every copy's stamp look old |
| Take homes from the answer to a conflict too | That answer can overtake a page, and homes have no version to put them in order. Only pages bring them |
| A record that adopts the homes at the upgrade | It needs a flag in the table, and a leader before any reader has homes. An old kind of record now moves the homes itself, and the primaries' sets got a new kind |
| Let the pod's own homes become a set that no daemon has used | A store without daemons may have data there. Only an operator knows, so only an operator's homes do that |
| `--force` sets the homes as well | A shrink would then end the alarm for the missing copy, and the primary would never fill it again |

## The price

- A store that has daemons, keeps `sets = true` and never adds a copy can now move a shard only by a reset.
- A shard without homes is never short. In 0.5.0 its first set gave it a size.
- The largest checkpoint has to hold both lists. So a shard beyond its group's first 65,536 numbers has at most 8 homes, where it had 16 candidates.

## Wrong guesses

- **We first took every forced set of one server for a reset.** A test of the block device failed: an operator had shrunk a set to one member whose disk was not mounted, and the set was then new, so the volume began blank.
  A request that names one member is now a shrink unless it says `reset`.
- **We put the failure of the simulator's seed 203 down to homes beyond a hole in the log.** That run decides no homes for its shard. The guess was a real flaw all the same: a hole may take the record which shows that a set is in use, and the homes then became a set that the shard never had. Beyond a hole they now change no set.
- **The two open bugs of slow disks were put down to additions.** Both came from the pod maps that a change of homes writes. [One](bugs/added-copy-outlasts-its-command-on-slow-disks.md) ended when the second map went.

## Failures of the simulator

Two of about 1,300 seeds of the kind `homes` failed for reasons that lie outside this work. A seed stops showing its failure when the protocol changes, so the first was run again on 645b6acc with the two later commits that it had been seen with.

- **Seed 203: a shard resumed with its last set, at a version that was two too low.** The product was right, and the oracle wrong. One early record had rotted on both disks that had it, so the recovery rightly skipped two records of copies out of sync beyond that hole.
  The record of the last set lay in no log, but only in buffers which showed that it had won, and the recovery took it from there. The oracle looked only in logs, and so took it for lost. It now allows for both fates of such a record, and for no other.
  No write can be lost by a low version: the set is in doubt, and no stamp from before the loss counts for its version. We had guessed that the recovery passed over a member, and it had read them all.
- **Seed 229, before resigning was added: a removal was never answered,** in a pod with `keepalive`. Our guess is that its roll call waited for the daemon of a server that was drained meanwhile, which it no longer asks. No other kind has both daemons that fail and changes of servers. The code had such a wait, and it [is mended](moving-copies.md#a-roll-call-that-never-ended).

A later sweep of d707dc37 ran 4,000 new seeds of `homes`, 2,500 each of `excusals` and `rollbacks`, and 2,000 each of `replicas` and `forks`. Eight failed.

| Seeds | Failure | Cause |
|---|---|---|
| 100480 of `excusals` | A number was given twice | [A bug](bugs/lost-shard-is-created-under-a-promise.md) |
| 103459 | A daemon kept a shard that it had resigned | A bug. Where failovers wait for ticks, a resignation waited for every value that was decided ahead, so for up to 64 epochs. It now waits only for one that the same seal settles |
| 101865, 102095, 102808, 102868, 103686 | A shard stayed with a drained server | The check took a server whose storage daemon was down for one that could take the shard |
| 100713 | A shard stayed with a server that had left its set | The primary had dropped itself 3 ms before the check, and was to lose the shard at the next tick. The pod is now not at rest until it has |
