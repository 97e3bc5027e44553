# Any local user could write a group's log

**Showed.** While a memory host restarted, `nobody` bound its socket's name, and later relayed the handshake with rings of its own. It got a grant, and its write was taken.

**Found by** the separate reviews of 0.2.0.

**Cause.** An abstract Unix socket has no owner and no mode, and frames in rings are not signed.

**Fix.** The socket is a file in `ram_dir`, which only the daemons' user can enter.

**Test.** `test_only_the_daemons_own_user_reaches_their_unix_sockets`.

**Cost.** Programs on one machine use TCP if their `ram_dir`s differ, if its path is over 85 bytes, or while one of them is of 0.2.0.
