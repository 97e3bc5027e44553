# The only writer got an I/O error on its former path

**Found by** a model's test of the clients at 54c72496.

**Showed.** A client wrote through one gateway, then through another, and a daemon restarted. Its next write through the first failed.

**Cause.** That gateway's count was old, and it took a try on a broken connection for one that might have been done and written over.

**Fix.** A client [learns the count again](writes-of-a-host-that-lost-power-replace-its-successors.md) before it writes after a pause.

**Test.** `test_a_client_takes_its_turn_during_a_failover`.

**Cost.** None of its own.

**Since then** a connection that has had a successor [writes no more](held-write-replaces-a-detached-successors.md), so that client must attach anew. The test now has a standby whose count is old.
