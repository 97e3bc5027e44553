# A standby that attaches in an outage is shut out

**Found by** a model's attempt to break that fix at 9eee04ef.

**Showed.** A standby attached during a failover of over a second. The writer wrote on and detached. The standby's writes then failed until it attached anew. None was lost.

**Cause.** Its first look at the volume gave up, so it never learnt who had written before it. A later primary cannot say when that writer attached, so it counts as a successor.

**Fix.** With [writer numbers](../writer-numbers.md), opening waits until the volume answers, so an outage no longer changes what a connection may do. The promise that it broke is withdrawn:
a standby that was open while another wrote always gets an I/O error, and must open the volume at its turn.

**Test.** `test_a_client_that_attaches_while_every_daemon_is_down_takes_its_turn`, and `test_clients_take_turns_by_attaching_anew` for the refusal.
