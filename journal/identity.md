# Everything names what it belongs to

**The problem.** Tests of 0.6.0 lost data in five ways with one root: the replica library compared things that had nothing to do with each other. It took for its own
[a later shard's copies](bugs/restore-erases-a-shard-that-reused-a-number.md), [another pod's disk](bugs/disk-of-another-pod-overwrites-every-copy.md) and [a replaced machine's daemon](bugs/replaced-machines-daemon-passes-for-the-new-one.md).
[Calls](bugs/primary-of-a-deleted-shard-answers-for-the-new-one.md) and [jobs](bugs/daemon-puts-a-new-volumes-writes-in-the-deleted-ones-file.md) named only a number.

**The rule.** A stamp marks its pod and its shard's birth. A primary's messages carry the `born`, and a call may. A greeting names the pod and the machine. `origin.cc` judges stamps, and `identity.cc` judges pods and machines.

## Where the marks go

| Option | For | Against |
|---|---|---|
| A stamp of 48 bytes | Exact, and plain | The manual promised 32. A C program that keeps the struct in a file would misread that file once compiled again, and one that is not compiled again would have its `tenure_action` overrun |
| A second struct, with functions of its own | Exact, and breaks nothing | Protects only programs that are rewritten |
| **Marks in the top 40 bits of `version`** | Every store keeps them as it is. Old stamps read as unmarked, and 0.6.0 reads new ones | Marks can collide, and the version has only 24 bits |

The pod gets 24 bits, so two pods collide once in 17 million pairs. The birth gets 16, as `born` modulo 65,521. That mark matters only after a loss, since an earlier shard's copy shows by its token, exactly.
A version beyond 24 bits is stored as the highest. Such a copy no longer proves that it has the set's version, so after a restart of all members the shard asks every server.

The mark is that of the first pod of a lineage, because a restore makes a new id and the stores' disks must still fit. So a drill's disks pass for the original's.

A stamp whose token is the shard's `born` counts as that shard's, whatever its mark. No other shard of that number can have that token, and it keeps the step by which an operator gives a lost shard its copies back.
The library could not take that step itself: it cannot know which of two earlier shards the operator means.

## Calls that name no birth

A `born` in the call is the whole cure, but programs written for 0.6.0 give none.

| Option | Why not |
|---|---|
| Look the shard up before each answer while the stream is down | It puts the pod on the path of every call, misses a process that hangs, and must give up when the group is down |
| Have the pod keep a deleted shard's homes | A new stored field, and the last primary need not be a home |
| **The first primary of a reused number fences every server** | Chosen. It costs one look-up and one message for each server, and a whole `patience` if any daemon is silent. A fresh number pays nothing, unless its group has had a loss |

No way helps if all the old copies are cut off from both the pod and the new primary, since they must serve on while the pod is down.

## Machines

A daemon learns its machine's number from its own process, and every replacement's from the `Ping` that begins each look-up. A primary looks a shard up between fencing a copy and filling it, so it knows of a replacement in time.
A daemon that has not been told its number passes only for a first machine. To let it pass for any would let in the old machine's daemon after each restart.
That alone [shut out a new machine's daemon](bugs/new-machines-daemon-is-shut-out-without-its-process.md) while its process was down, so any process may confirm the number.

| Option | Verdict |
|---|---|
| The store keeps the number, or an option gives it | It helps only programs that are rewritten, and a stamp has no room left |
| The daemon reads its server's files | It does not know their folder, and may run in a container |
| A process goes by the caller's address, as for an interim call | Not enough. A stale name leads to the old machine, which may also hold the address until the new one starts |
| **The same, once the new machine has started, and for a name only at an address where that machine has introduced itself** | Chosen. The daemon also names its process's address, which tells machines apart under `daemon_hosts` or on one host |

Two gaps are left. A daemon is refused until its process starts if it spells that process's address otherwise than the pod does, or if its server has a name and no running process has met the new machine.
And an old machine that takes its numeric address back from the new one passes for it, until its own process answers or the daemon is stopped.

A removed server's replica does not end, since no set can gain that server.

## Upgrades

Messages have a new version, and the two releases refuse each other with a line for the log. A rolling upgrade would have had to take greetings without a pod or a machine, which is the hole itself.

It was run by hand with the key-value example and the Python package of 0.6.0, on a pod of 0.6.0. As the daemons got the new library one at a time, the shards stopped with the first home and served again with the last, and no write was lost.
The pod was then upgraded under those daemons, and all of them went back to the old library on the marked stamps, again with no loss.

A stamp in memory has grown by 8 bytes, a shard's row by 32, and a message's entry by 2 to 7.
