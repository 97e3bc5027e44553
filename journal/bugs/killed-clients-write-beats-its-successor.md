# A killed client's write beat its successor's

**Found by** a model's attempt to break the fixes of the block device.

**Showed.** The homes had no processes, and the primary froze. A dead client's write was done, and its successor's got an I/O error.

**Cause.** The dead client's write gave way for 250 ms. While the pod names nobody, a successor can wait 5 s at a silent home.

**Fix.** The write of a client that has left is not repeated while the pod names no primary.

**Test.** `test_a_killed_clients_write_does_not_pass_a_successor_at_a_silent_home`.

**Cost.** Writes before an orderly disconnection fail in a takeover by an interim primary.
