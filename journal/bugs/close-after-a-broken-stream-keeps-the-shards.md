# A daemon that left after a broken stream kept its shards

**Showed.** `tenure_close` and Python's `leave` said nothing if the stream had just broken, so the shards waited for the whole ttl.

**Found by** a model's test of storage daemons at 4e677a79.

**Cause.** Neither dialed again.

**Fix.** Both dial once more, and send a Hello and `leaving`. A run that was never answered does not, since its Hello could end a newer run.

**Test.** `test_a_daemon_leaves_though_its_stream_has_just_broken`.

**Cost.** None.
