# A held write passes for a live client's turn

**Found by** the fix for [successors that have detached](held-write-replaces-a-detached-successors.md), which left it open.

**Shows.** A write is held up on its way to the gateway, and its client dies. It replaces a later write in two cases.

1. It is that client's first write, and the later writer had attached before it.
2. It comes through a tunnel to the gateway's Unix socket, and the later writer's gateway has fallen silent without a farewell.

**Cause.** Each case has a twin in which the client lives, and sent its write just before it came. Every program gets the same bytes at the same times in both, so any rule refuses both or neither.

The first twin is a standby, or the target of a live migration: it attaches, the writer goes on and stops, and the standby writes.
The second is a host that takes its volume back on its old connection once the other host and its gateway have died. The proof of [a rewritten block](dead-clients-write-replaces-a-rewritten-block.md) does just that.

**Open.** Only forbidding the twins would mend it: a connection writes only if nobody else has since it attached. That needs no reports and no dating of requests, and would delete much code.
It was not chosen, since no client could then stand by. Over TCP, where a network does hold writes, the second twin is forbidden.

**Test.** `tests/defects/held-write-passes-for-a-turn`, which is expected to fail.
