# Resigning a shard

This is rule 8 of [the design for copies](copies.md).

## The problem

A daemon could give up all of its shards, by leaving, or none. When one disk failed, or one takeover got stuck, the shard stayed with a primary that did not serve it.
In a trial of 0.5.0, a store called `release` for that purpose. Unasked, that does nothing, and eight shards stalled for 25 s until an unrelated fault moved them.

## The design

A resignation is a [hand-over](hand-overs.md) that the primary begins. It uses the same request, the same record and the same limit of one for each shard and epoch. Three things are new.

**The record says which moves were resignations, and the table remembers who made them.** A resignation counts while the set has the version under which it was made, so no change of a set has to know of resignations.
Neither the next resignation nor a failback gives the shard to a server that is remembered. A failover or a drain may, since a sick server that resigns again is better than none.

**The lapse needs no record.** If every live member has resigned, the leader gives the shard to the first of them, and every reader of that record forgets the earlier resignations.
It does so only once the present tenure has lasted for a pause, which the table shows too. So a shard whose disks have all failed goes round once in each pause, and one that has been served for a while moves at once.

**The process repeats a resignation, and the daemon does not.** With no taker the leader answers and keeps nothing. The process asks again after the pause, until the tenure ends or the daemon takes the shard over again.

## The options that lost

These lost by argument, except where a planted bug is named.

| Option | Why not |
|---|---|
| Keep the resigners in the leader's memory | Each new leader would send the shards of a failed disk home once more. `kForgetResigners` is the same loss at a checkpoint |
| Remember nobody | Two failed disks pass the shard between them, and the sound third is never tried (`kResignerIsTaker`). A failback undoes every resignation (`kResignerIsHome`) |
| Let the resigner drop its own copy | It may not drop a copy before it has taken over, and a failed disk can prevent just that |
| With no taker, give the shard anew, as after a release that is called off | A daemon resigns each new tenure, so every such shard would cost a move in every epoch |
| With no taker, send an event, and let the daemon ask again | Every daemon needs a timer for each shard, and one that has none leaves the shard stuck (`kResignationIsSentOnce`) |
| Let the leader hold the request until there is a taker | It looks at every held request in each beat, for days. And the daemon could not withdraw it |
| Mark resigners in a column beside the sets | Every row would pay for what few rows have |

## What differs from the model

The first version of rule 8 ended a resignation only with a change of the set, or a lapse. But the candidates of a store with `sets = false` never change, so a mended server would never have had its shards back.
A resignation now also ends with the run of the daemon that made it. The model has that step too, and still holds both promises.

A group remembers 65,536 resignations, so that its checkpoint always fits in one write. A shard that any server may hold remembers 15, and then lets them lapse.

## A whole server at once

Resigning is meant for one disk's shards. As a trial, a daemon in a pod of 16 servers and 5 million shards resigned all that it held. Other work had loaded the 32 cores to about 90 runnable threads, and each case ran once.

| Case | Resigned | All that had a taker had moved after | The latest epoch at a watch, after its tick |
|---|---|---|---|
| Four other processes dead | 409,798, of which 58,900 had no taker | 1.7 s | 319 ms |
| The 3.7 s after that, while those 58,900 were repeated | | | 22 ms |

So that much at once can make an epoch late, since nothing paces resignations as a failback is paced. It has not been profiled. A daemon that can serve nothing should leave, which costs each group one small record.
