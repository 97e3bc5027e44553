# A token with a newline silenced the Python client

**Found by** a model's test of the clients at 6fba9d4d.

**Showed.** With a token as it is read from a file, the client's thread died with a traceback that printed the token. Every call then said that no server answers.

**Cause.** gRPC raises an error for such a header, and only when a call is made.

**Fix.** `Client` refuses the token by name, as the C and C++ libraries do, and likewise a `pod_id`.

**Test.** `test_a_word_that_no_header_can_carry_is_refused_by_name`.

**Cost.** None.
