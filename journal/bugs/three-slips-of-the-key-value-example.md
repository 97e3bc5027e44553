# Three slips of the key-value example

**Found by** a model's review of the design, and tests of the clients, at 9247dd15.

**Showed.** Its store failed on the thread on which the guide runs a replica. Of three calls that were sent together, two vanished. `kv.py` repeated a value that is not UTF-8 for ever, with a traceback at a daemon for each try.

**Cause.** Python's SQLite refuses another thread unless it is told otherwise. A write to a text file on a socket drops the lines that were read ahead. The client sent what no daemon could encode.

**Fix.** The store allows another thread, the daemon answers on the socket itself, and the client refuses such a value. A daemon hangs up at a malformed call.

**Tests.** `tests/kv/test_bad_calls.py`.
