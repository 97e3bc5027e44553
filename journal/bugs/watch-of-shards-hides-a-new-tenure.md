# `tenure watch SHARDS --json` hid new tenures

**Showed.** It printed `"renewed": []` and `"skipped": 0`, whatever the pod had sent. A script would keep a token that is deposed.

**Found by** a separate review of the clients.

**Cause.** The part of a `Settled` for the chosen shards was copied field by field, and two fields came later.

**Fix.** Both are copied. In plain text a new tenure looked like a line that was repeated, and now says `new token`.

**Test.** `test_a_command_that_watches_some_shards_shows_their_new_tenures`, and `test_a_watch_in_plain_text_marks_a_new_token`.

**Cost.** None.
