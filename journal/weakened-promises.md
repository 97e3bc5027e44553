# Three promises that were reworded after a failing run

Each was looked at again, to restore it or to show that it cannot be.

## Old copies must be refused

The exception for a leader's refill stays, and [now leaves a trace](bugs/refill-of-an-old-copy-leaves-no-trace.md) without which the checks do not allow it.

## A deadline brings answers and not an error

No server can keep this through every stall. Suppose that it answers a call at some time `t` before the deadline, if answers are still missing. Stop it from just before `t` until after the deadline.
The caller's own gRPC then ends the call, and no program of the pod takes part in that. Only `t` = 0 escapes, and then no call can wait for a tick, a disk or even its leader.

So the choice is only of the margin. It is a timeout, which is the longest stall of a process that counts as well. It is shorter only when a tick or a slow disk is about to bring the answer,
since the full margin would turn that answer into `UNAVAILABLE` in every such call, and not only in a stall. Either way the caller must repeat the call, so nothing is lost but time.

Seed 931004 of the promise check fits this: a call of 0.5 s, on a machine on which the recorder itself woke 0.33 s late.
It came again with `--seed 950101 --servers 24 --nemesis clocks grow`, on a crowded machine: three calls of 37,694, all in one second in which the recorder lagged by 0.56 s, with a timeout of 0.3.
That run was also a try at the unavailable proposals of [seed 840205](reviews/0.4.0-promise-check.md). Its 4 additions and 13 steps of clocks brought none.

## Any live server answers for any shard

Without a condition this cannot hold, since a server that reaches nobody must not guess. The cases that were given up are narrower. A cell and its proxy both take no connection, while datagrams and the memories' ports still pass.
Two ways lead in, and each breaks something else:

| Way | Why not |
|---|---|
| The asker goes to that cell's board itself | A memory has one spare place, for all askers and for the cell's rescuer. [Sharing it was built](delivery.md), and left 12 pods of 32 with calls that were never answered |
| The call travels in datagrams | They are signed but not encrypted, and hold 8,900 bytes. Calls would cross the network in the clear, at the will of whoever can block two cells' connections |

So a fix exists only as a second encrypted transport, over datagrams. It was not built. Such a server soon says `UNAVAILABLE`, and both libraries then ask a nearer one.
