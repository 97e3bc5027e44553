# Some options read a leading zero as octal

**Found** by a model's test of bad input at 4e677a79.

**Problem.** `tenure up --shards 0100` made 64 shards.

**Cause.** Numeric options were found by the name of their type, and some had been renamed for the help.

**Fix.** The names that the help gives to numbers count too.

**Test.** `test_a_leading_zero_is_no_sign_of_an_octal_number`.

**Cost.** None.
