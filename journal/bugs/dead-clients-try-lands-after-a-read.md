# A dead client's try changes a block that its successor has read

**Found by** a model's comparison of 9247dd15 with the promises of 0.5.0.

**Showed.** A write was held up in the network, and its client and gateway died. A successor opened the volume without `block-preempt`, and read the block. The try then arrived, and was written.

**Cause.** [The writer numbers](../writer-numbers.md) had replaced the ticket that an opening changed, and only a write or a preempt changed them.

**Fix.** [A ticket](../writer-numbers.md#the-ticket) is back, beside the writer numbers.

**Test.** `test_a_dead_clients_late_try_is_not_written_under_its_successor` and `test_nor_does_it_land_after_a_successor_has_opened_and_read` in `tests/block/test_clients.py`, and `test_a_try_names_its_primary_and_the_openings_that_its_gateway_knows_of` in `tests/block/test_writers.py`.
