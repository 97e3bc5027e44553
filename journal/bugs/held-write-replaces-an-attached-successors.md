# A write that the network held replaced an attached successor's

**Found by** the fix of [a paused gateway](paused-gateway-writes-for-a-dead-client.md), which listed it as a limit.

**Showed.** A client's write was held up on its way to the gateway, and the client died. Its successor wrote that block. The old write then came, and replaced it.

**Cause.** A gateway dates a request by when it comes.

**Fix.** A rule that needs no age of the request: a connection does not write while a successor is attached, and once refused it never writes again. A successor has written since that connection last did, or, if it never has, is a writer that attached later.
Gateways report their attached writers to the primary, which keeps nothing on disk. The message says to attach anew, since a handshake shows life.

| Other ways | Why not |
|---|---|
| Whoever has been followed never writes again | It loses nothing that a writer sent. But the proof of [a rewritten block](dead-clients-write-replaces-a-rewritten-block.md) has a host write again on its old connection once its successor has died, as 0.4.0 allows |
| No second writer while the first is attached | A machine that lost power stays attached, and would keep its successor out |
| The primary goes by its own open connections | A dead gateway's may stay open, and a new primary has none |

The first version reported a client before any write of its own was acknowledged, so one whose first write hung shut out the writer before it. Its reports also passed for requests, so a primary that was cut off went on alone.
Three existing tests showed those. It had [two losses](dead-clients-write-waits-out-a-later-one.md) [as well](held-first-write-passes-a-slow-primary.md).

It was undone for lack of time to test it, and came back with three changes that a reading suggested, and that no test stages. A client asks again if another write came while it asked.
The primary judges before it waits for its copies, since that wait made the asker seem to have attached later. And a gateway that can start no thread fails the write, where it would have aborted.

**Test.** `test_a_write_that_the_network_held_does_not_replace_a_successors`. `test_attached_clients_take_turns` had clients write again while their successors were attached, which is this very loss. They now do so after those have left.

**Cost.** One writer can no longer go to and fro between two open connections. A standby that attached before a writer, whose socket stays open, must attach anew: it looks just like a dead client whose first write was held.
The first write of a client that was attached while another wrote takes 1.25 to 2.25 s more. Each writer costs a thread, a connection and four small requests a second.

**Left.** The write still lands if the successor has detached or its gateway is silent, or if it is the first of a client that attached after its successor. In each case every gateway sees just what it sees when a live standby takes over.
The first case was [mended next](held-write-replaces-a-detached-successors.md), and the others were [narrowed](held-write-passes-for-a-turn.md).
