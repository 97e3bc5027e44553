# A volume ignored an operator's set, and lost a write

**Found by** a model's test of the clients at 4e677a79.

**Showed.** An operator added a dropped copy to the set. The primary went on acknowledging without it, and that copy later served the old block and wiped the others.

**Cause.** The daemon passed over `TENURE_CHANGED`.

**Fix.** It keeps the set of every event. Before each request the primary takes over again, if the set is newer than its own and has other servers (`follow`). So its files also get a note of a set that a replacement has changed, and no longer look old after a restart.

**Test.** `test_a_dead_copy_that_an_operator_adds_is_dropped_again`, `test_files_get_a_note_of_an_operators_set`.

**Cost.** A takeover for each change by an operator.
