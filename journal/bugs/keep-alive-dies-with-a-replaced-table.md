# A KeepAlive was refused because its own program had made a new table

**Showed.** In a review. A daemon was not yet healthy, and replaced its exclusive table meanwhile. Its first `KeepAlive` was told that a newer run had called.

**Found by** a separate review of the fixes of 0.3.0.

**Cause.** It had the first table's life, and a life that is old in one call cannot begin in the other.

**Fix.** Until it has been answered, a `KeepAlive` takes the life of its program's newest table, in both libraries.

**Test.** `KeepAliveTest.OneThatHasYetToCallGoesWithTheProgramsNewestTable` and `test_a_keep_alive_that_has_yet_to_call_outlasts_its_programs_table`.
