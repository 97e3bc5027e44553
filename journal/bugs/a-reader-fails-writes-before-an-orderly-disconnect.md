# A reader failed the writes before an orderly disconnection

**Found by** a model's attempt to break the fixes at 5f94e853.

**Showed.** If a reader had attached since the writer's last request, none of its eight last writes was done.

**Cause.** A client that had hung up never got a new ticket, since a plugin cannot tell a disconnection from a death.

**Fix.** Replies give the ticket's age. Such a client takes one that is older than its request, or any while its request is under 250 ms old.

**Test.** `test_a_reader_fails_no_writes_before_an_orderly_disconnection`.

**Cost.** A killed client's write can land under a reader that comes within those 250 ms, or before a paused gateway has read it. It replaces no write. A queue that takes longer to drain still gets errors if a reader comes meanwhile.
