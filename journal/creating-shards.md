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

A birth with three candidates is 17 bytes, and its entry's header 13: 150 over five copies. The pod's seals add 21 to each at this rate. A death is about 100.
**These runs are too short to hold a checkpoint's share.** A group writes one after about as many bytes of changes as the last one had, and at least 256 kB here. By arithmetic that adds about a third in this pod at first,
and doubles the figure once checkpoints are that large. Counting births for less would meet 200 bytes for good, and lengthen every takeover's replay by as much, so it was left.

## Wrong guesses

- A hop looked free. But visiting one failover passed over the whole column, and so did a client's table that tells of tenures. Both now cost by the birth. This was seen in the code, and not timed before.
- `Serve` gives a gained shard the set that the leader has now. For a shard that had been deleted since, that was the empty set, which means any server, or its successor's. Such a gain is now left out.
- The first plan let a shard be created after a loss, and withheld it. A death and a birth would then have ended its doubt unasked. A creation now repeats `lost_through`, as a proposal does.
- `tenure resume` had nothing to say to a group whose primaries had ended every doubt themselves, so that group would never have given a number again. Its first row now stands for the free numbers.
