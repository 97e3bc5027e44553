# A reader fails the writes before an orderly disconnection

**Found by** a model's attempt to break [the ticket](../writer-numbers.md#the-ticket), before its release.

**Showed.** A client sent 32 writes and asked to disconnect, while another kept opening the volume. Most of the writes got I/O errors, on a healthy volume.

**Cause.** A gateway sent no write again after an opening if its client had hung up. nbdkit shows a plugin the same for a client that has died and for one that waits for its last answers.

**Fix.** It gives the write up only if that was also held up, by a refusal or for over a second. A dead client's write that is not held up lands within that second.

**Test.** `test_nor_does_one_that_opens_the_volume_while_they_are_under_way` in `tests/block/test_turns.py`.
