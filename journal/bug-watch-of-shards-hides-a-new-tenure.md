# `tenure watch SHARDS --json` hid new tenures

**Showed.** It printed `"renewed": []` and `"skipped": 0`, whatever the pod had sent. A script would keep a token that is deposed.

**Found by** a tester of the clients.

**Cause.** The part of a `Settled` for the chosen shards was copied field by field, and two fields came later.

**Fix.** Both are copied.

**Test.** `test_a_command_that_watches_some_shards_shows_their_new_tenures`.

**Cost.** None.
