# Many connections kept a modest call waiting

**Showed.** One reader had 400 connections, each with a request that is slow to parse. A writer's proposal of 7,500 entries waited 1.5 s.

**Found by** a review of [the fix for one such connection](held-back-bytes-keep-a-modest-call-waiting.md).

**Cause.** Turns went by connection, in the loop's backlog and at the `SideThread`, and connections cost a caller nothing. A request that came whole took no turn at all: it was parsed as its socket was reported, however many were.

**Fix.** Both queues are `Turns`, which go by role and then by address, as `Places` do. Once sockets have had 4 ms of a turn, the rest join the backlog too. The proposal now waits 0.04 s.
Callers with one role at one address are one party. Nothing but parsing shows which of their requests is dear, so among them each connection still has a turn.

**Test.** `test_many_connections_keep_no_other_address_waiting`, for each of the three ways to be parsed, and `Turns.*`.

**Cost.** In a turn that is over 4 ms, a read costs two more system calls.
