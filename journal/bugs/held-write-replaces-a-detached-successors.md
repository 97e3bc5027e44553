# A write that the network held replaced that of a successor that had detached

**Found by** the fix for [attached successors](held-write-replaces-an-attached-successors.md), which left it open.

**Showed.** A client's write was held up on its way to the gateway, and the client died. Its successor wrote that block, and detached. The old write then came, and replaced it.

**Cause.** The primary forgot a writer a second after its last report, so that the client before it could have another turn.

**Fix.** That turn is forbidden: a connection that has had a successor never writes again.

- A gateway tells the primary when a writer detaches, or when it stops. The primary keeps the latest write and the latest time of attaching among all of those, which is two numbers.
- A new primary knows nothing of them. So a client is refused if anyone else wrote between its own last write, or its attaching, and the start of the tenure.
- A client that has not written may always follow the writer that it found when it attached. The copies keep that id, so a standby outlasts failovers, and no longer waits for 1.25 s.
- A successor whose gateway has fallen silent counts too, unless the client is on a Unix socket. The primary notes each write itself, since a gateway may die before its first report.

nbdkit closes no handle once it is stopping, so a writer's thread would have outlived the table that it reads. The gateway now owns its attachments, and ends them first.

| Other ways | Why not |
|---|---|
| Gateways go on reporting writers that have left | A gateway that is stopped, as after `nbdkit --run`, forgets them. And each volume costs four requests a second for good |
| A leaving writer marks the copies with a write of no bytes | That write would fail the first write of a quick successor |
| Ask the client for a sign of life | An NBD server can send nothing but replies, and cannot tell a request that follows its reply from one that was queued |

**Test.** `test_nor_that_of_a_successor_that_has_left` and `test_nor_over_tcp_that_of_one_whose_gateway_has_died`. All eight cases fail without the fix.
`test_a_local_client_takes_the_volume_back_from_one_whose_gateway_has_died` holds the other side.

Four tests had demanded what is now refused, and no gateway could tell that from this loss. `test_attached_clients_take_turns` now demands the refusal, and the turn on a new connection.
In the other three the standby now attaches after the writer's first write, and must still get its one write through: `test_a_client_takes_its_turn_during_a_failover`,
`test_a_turn_that_comes_just_after_a_stall_of_its_gateway_is_taken` and `test_a_killed_clients_write_does_not_pass_a_successor_at_a_silent_home`.

**Cost.** A client must attach anew after any later client has written, even a tool that came and went. So must a standby that attached before the writer's first write, if the primary has changed since.
A refusal takes up to 3 s. A gateway that reaches no primary takes up to 4 s longer to stop.

**Left.** [Two cases](held-write-passes-for-a-turn.md).
