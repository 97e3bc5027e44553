# Creating and deleting shards in the groups' logs

## The problem

A separate review provisioned volumes as a storage team would. With 250,000 lists one new shard took 1.3 to 2.8 s. [Candidates in the log](candidates-in-the-log.md) brought that to 0.2 s, but it still cost two maps,
two callers could both create the same shard, and none could be deleted. [docs/shards.md](../docs/shards.md) has what was built.

## The choices

| Question | Chosen | Left, and why |
|---|---|---|
| When is a shard usable? | A birth is a hop, with its primary in the record. Watches, tables, `Serve` and backups needed no new message | At the next seal: up to 200 ms. A birth and then a view: two records, and a pass over the rows |
| And a death? | A hop to no primary. So the successor's tokens are higher | Overruling a value that was decided at once for a coming epoch: that would decide an instance twice. The deletion waits |
| What are a new shard's candidates? | A set, whose version goes on rising over all shards of the number | A list with a ticket: a late list, or a forced change at version 0, would have reached the successor |
| Which group gives a free number? | The one that the request id hashes to, so that one log sees every try | The emptiest, or any that is up: a repeat could make a second shard |
| Is a refusal final? | Yes, it is recorded. Otherwise a stray try of the loser could win once the winner's shard is deleted, and nobody would know of that shard | Answering from the table alone saves a record in a rare case |
| For how long are ids kept? | While the shard exists, and then for 16,384 deletions and refusals of its group | For a number of epochs: an outage or a leap of the clocks would forget them all, just when callers repeat |
| Proposals name no token | They may name `born`. Others are passed over in the epochs that were in reach at the death | Barring the number itself for 13 s makes a chosen number unusable. Demanding `born` for ever would break older callers on numbers that were used again |
| How does a process know that a number exists? | It asks the group once, if a call names one beyond all that it has heard of | Taking any number would end `INVALID_ARGUMENT` for unknown shards. Reserving blocks in the map makes creation wait for the map's quorum |
| After a loss? | No free number until `tenure resume` | Skipping ahead: nobody knows how far a restore has gone back |
| Pods with `sets = false` | Refused | A loss withholds nothing there, so a deleted shard would come back with a primary |

**`Growth` stays.** It adds a million shards in five bytes, old logs have it, and `tenure shards --total` must go on working. Both records now grow a table in one file, and `Growth` passes over what requests have made.
So the number in the map no longer bounds the shards. It only says which were added in bulk.

## Measured

`build/benchmarks/create_shards`: 48 servers, 5 million shards, 1,000 separate calls a second from 8 clients, and a table for each server's storage. Halfway, the leader of 8 groups is killed or frozen.
A shard is usable once its caller has the answer and its primary has a token. The machine had 32 cores, and builds of lower priority kept its load above 100.

| Seed | Run | Usable, p50 / p99 / worst | Over 20 ms | Bytes each | Epochs missed |
|---|---|---|---|---|---|
| 1 | Killed, 10 s | 1.3 / 5.9 / 147 ms | 28 of 10,000 | 171 | 0 |
| 2 | Frozen, 20 s, and half are deleted again | 1.2 / 6.3 / 167 ms | 28 of 20,000 | 222 | 0 |
| 3 | Killed, 20 s | 1.1 / 5.3 / 122 ms | 16 | **680** | 0 |
| 4 | The same | 1.0 / 5.1 / 92 ms | 13 | **817** | 0 |
| 5 | The same | 1.0 / 5.2 / 111 ms | 21 | 171 | 0 |
| 6 | Killed, 12 s | 1.2 / 5.6 / 150 ms | 21 of 12,000 | 171 | 0 |
| 7 | The same | 1.2 / 5.5 / 127 ms | 18 | 171 | 0 |
| 8 | No fault, 7,000 a second for 70 s | 1.9 / 8.9 / 61 ms | 740 of 490,000 | **258** | 0 |

A birth with three candidates is 17 bytes, and its entry's header 13: 150 over five copies. The pod's seals add 21 to each at this rate. A death is about 100.
**So the aim of 200 bytes is met by the records, and missed once checkpoints count.** A group writes one after about as many bytes of changes as the last one had, and some 256 kB here. Seed 8 ran long enough for that.
By arithmetic the figure tends to 300 as checkpoints grow. Counting births for less would meet the aim, and lengthen every takeover's replay by as much, so it was left.

Seeds 3 and 4 were a surprise: 10 and 13 MB too many. Three controls at one call a second wrote 8, 0 and 3 MB after the same fault. So those bytes come of the death and not of the births, most likely as checkpoints that the view's work brings on.

## Wrong guesses

- A hop looked free. But visiting one failover passed over the whole column, and so did a client's table that tells of tenures. Both now cost by the birth. This was seen in the code, and not timed before.
- `Serve` gives a gained shard the set that the leader has now. For a shard that had been deleted since, that was the empty set, which means any server, or its successor's. Such a gain is now left out.
- A process whose question to a group went unanswered first took any number for that group's. An old test showed that a mistaken number then failed no call. It now does so only once it has seen created shards.
- The first plan let a shard be created after a loss, and withheld it. A death and a birth would then have ended its doubt unasked. A creation now repeats `lost_through`, as a proposal does.
- `tenure resume` had nothing to say to a group whose primaries had ended every doubt themselves, so that group would never have given a number again. Its first row now stands for the free numbers.

## Why nothing of a deleted shard reaches the next

| Sent for the old shard | Why it does nothing |
|---|---|
| Its creation, or its deletion | They name its request id, or its `born` |
| A token, or a release | Every token of the new shard is higher |
| `SetCandidates`, even if forced | The set's version goes on rising |
| An operator's list | A created shard has a set, which outranks lists. `tenure shards --force` changes it |
| A proposal | One that names a `born` counts only for that shard. One that names none is passed over in the epochs that were in reach at the deletion: 64 ticks and a second |
