# A killed client's write landed seconds later

**Found by** a model's attempt to break the fixes of the block device.

**Showed.** A write waited for a second copy, and its client was killed. A reader that never paused saw the old block for 5 s, and then the new one.

**Cause.** [An earlier fix](writes-before-a-disconnection-fail-in-a-takeover.md) let such a write wait, and only a read after a pause changed the ticket.

**Fix.** While such a write waits, and after a takeover, any read changes the ticket.

**Test.** `test_and_to_a_reader_that_never_pauses`.

**Cost.** Writes before an orderly disconnection fail if they meet both an outage and a reader. The client is told so.
