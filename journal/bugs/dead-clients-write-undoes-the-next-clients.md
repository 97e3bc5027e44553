# A gateway repeated a write over a later one

**Showed.** A write was held up, and its client died. Its gateway then put it over the write of the client's successor. A write whose answer was lost
took effect twice in the same way.

**Found by** the separate reviews of 0.2.0.

**Cause.** The gateway met a refusal for an old count by sending the write again with the new one.

**Fix.** It looks for its client before each try. The refusal carries the bytes that are there: if they are the write's, it is done. If a try went
unanswered and more than one write has followed, the client gets an I/O error.

**Test.** `test_a_dead_clients_write_does_not_undo_its_successors` and `test_a_write_whose_answer_was_lost_is_not_done_again`.

**Cost.** A round trip before a client's first write, to learn the count. Two writers at once may get I/O errors in a failover.
