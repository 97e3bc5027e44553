# A change of homes names what it is meant for

## The problem

A change of homes named a shard by its number, and gave a whole new list. Its only guard was `made_on_map`, which the pod map's stamps judge. But three things change a shard without passing through the map: a deletion, a creation, and the pod's own moves in a removal.
So [a late try reached the next shard of a number](bugs/homes-reach-the-next-shard-of-a-number.md). And a caller that works out a list from what it has read could take its date after the read, so [a rebalance undid confirmed homes](bugs/rebalance-undoes-homes-that-were-just-set.md).

## The rule

A choice names a **premise**: the shard's `born`, and the homes that it replaces. The group's leader compares both with its table while no record is in flight. A shard that has the new homes already is no mismatch, so a repeat finishes a change that was cut short.
The commands name what they have read. The libraries read both for a choice that names no `born`. The pod's own moves need neither, since the leader works them out from the table in the step in which it writes them.

Every group checks its lists before any sets them. Without that, a change of many shards would nearly always be half made when it met a mismatch, and `REFUSED` and `overtaken` could not mean that the try did nothing.

## Callers that name only a number

Programs that were generated from the earlier `.proto` send only `made_on_map`. The pod cannot tell "Ping, delete, create, Change" from "delete, create, Ping, Change", since the map's version is the same in both.

| Option | Why not, or why |
|---|---|
| Refuse a choice without `born` for a created shard | Such programs would stop working |
| Have every deletion stamp the map | It is exact. But the map's log has no standing leader, so a deletion would cost a takeover and several syncs, would contend with all others, and would need the map's quorum |
| Have a deletion read the newest map's version first | It costs each deletion a heartbeat or more, and is no longer exact when the map cannot be reached |
| Bar by the row's ticket, which a birth raises already | It needs no new field. But ordinary changes raise the ticket too, so every second change of such a shard would be sent twice |
| **Record on which map a number was used again, and answer an older call `overtaken`** | Chosen. Such callers must already send an `overtaken` change again if they still want it. The answer names a map that was decided for the purpose, so the second try passes. A try that was given up has nobody to send it again |

Only a number that may have had another shard is barred: one that was deleted, any in a group that has had a loss, and a created one that a rising total has passed.

**What failed.** At first the group barred only the maps up to the one that it had followed. But its log may lag the map. The simulator showed a late try reach a shard that was born behind a cut, during which the map had changed (`BareNumbers.*`).
So the next map that the log follows is barred too, with all that it has skipped.

**What is left.** That next map may itself be outdated when it arrives. It takes two changes of the map that the group has missed, and then a peer that tells it of the first alone. Nor is a bare number barred if a recovery brings back the earlier shard. A `born` has neither gap.
To close the first, the answer's new map could be tied to the birth by a record of its own. Every first change of a reused number would then be overtaken, however old its shard.

## A later ticket no longer answers for an earlier one

A list whose shard had taken a later ticket used to be passed over and called decided, as if it had come first. That is sound only if the later change does not depend on what it replaces, and a rebalance does. Such a try is now `UNAVAILABLE`, unless the shard has its homes.

## The other calls

| Call | What tells a number's shards apart |
|---|---|
| A deletion | It must name the `born` |
| A shrink, a reset, or `tenure resume` | The set's version, which goes on rising across a deletion. A loss takes versions back, so an entry may now name the `born` too, and `tenure shards` does |
| A primary's change, release or resignation | Its token, which is lower than any of the next shard |
| A proposal | Its `born`, or else the bar after a deletion |
| A rebalance of one primary | Nothing. It only sends the shard to its own first home |

Two operators who send the very same shrink or reset for one version are both told `DECIDED`. That is kept: the set was changed once, just as each had asked. To tell them apart would give one of them `CONFLICT` for a reset that is in force, and invite a second one.

## What it costs

- A change of homes takes one more round trip to each group's leader, and a library's call one more to read the shards.
- `tenure shards` fails, and must be repeated, if somebody else changes one of its shards while it runs.
- A checkpoint has up to ten more bits for each created shard.
