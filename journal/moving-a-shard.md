# Moving one shard

## The problem

`tenure propose` moved a hot shard with no `RELEASE`, so the old primary could not finish its writes. One drain and undrain then erased the placement. Reordering the set did not last either, since the set is the primary's.

## The design

`tenure shard move` is two steps that exist already.

1. **It makes the server the first [home](homes.md).** That is the lasting part, and it is in the group's log. Failbacks go there, and drains and resignations follow the order of the homes.
2. **Once the server is in the set, it asks for that one shard to go home,** by a `Rebalance` that names it. The leader plans the move as it plans a failback, so the primary is asked to release the shard.

The second step does not wait for `failback_after_ms`, and is also taken for a value that a client chose and for a server that has resigned the shard. An operator's word is newer than either.
The leader does not store the request, so the command repeats it until the shard has moved. If the command ends first, the homes stand, and the next failback or rebalance finishes the move.

## The options that lost

These lost by argument.

| Option | Why not |
|---|---|
| A mark in the log for "move when the set allows" | It is a third fact about a shard's place, with its own rules for ending. All that it saves is repeating the command in a pod without failback |
| A change of homes always moves the primary | A rebalance of copies would then move primaries in a pod that has turned failback off |
| A proposal that asks for a release | A proposal is for one epoch, and a release may take five |
| A pin beside the homes | The first home already says the same |

## What it leaves

A failover goes by the order of the set, and not of the homes, because every reader of the log derives it and views read no homes.
The command reads the homes and then writes them, so of two operators who change one shard's homes at the same moment, the later wins.
