# Any local user could freeze both daemons

**Showed.** `nobody` sent each a lingering TCP socket, and its only fabric thread waited in `close()`.

**Found by** the separate reviews of 0.2.0.

**Cause.** Anybody may connect to an abstract Unix socket. To check the peer's user is not enough, since hanging up closes the descriptors that wait in the socket.

**Fix.** That of [the stolen link](local-user-takes-a-link-to-the-memory.md): no other user can connect at all.

**Test.** `test_only_the_daemons_own_user_reaches_their_unix_sockets`.
