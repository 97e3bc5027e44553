# Python's KeepAlive never called again after a reset

**Showed.** A process hung, and its machine was reset. A healthy daemon on another machine never called the new process, and its `error` was `None`. The server could be no primary. A separate review of the clients found it.

**Cause.** The daemon waited for an answer on a connection whose other end was gone. It sent nothing more, so no packet told it so. Only the C++ library had gRPC's own pings.

**Fix.** Python's connections have them too.

**Test.** `test_a_daemon_finds_that_its_connection_died_without_a_word`.

**Cost.** A ping on each connection every 15 s. The daemon is back within about 35 s, as in C++.
