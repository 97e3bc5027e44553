# A hung Python daemon kept its shards

**Showed.** The thread that takes events hung, while another repeated a change. The daemon stayed on time.

**Found by** a model's test of the clients at 4e677a79.

**Cause.** Every request says that a daemon is well, and the library sent each at once. So did the Hello of each new stream.

**Fix.** Requests and new streams wait unless events have been asked for within the last quarter of the ttl.

**Test.** `test_neither_requests_nor_new_streams_keep_a_hung_daemon_alive`.

**Cost.** None.
